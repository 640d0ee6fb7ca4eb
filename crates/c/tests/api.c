/* The installed library, against the clusters in the folder D. Its arguments are the texts of the task and of both authorities.
 * It runs on a stack of 32 KB, and traps floating-point exceptions. */

#define _GNU_SOURCE

#include <assert.h>
#include <fenv.h>
#include <math.h>
#include <pthread.h>
#include <splitsum.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define FAILS(call, cause) assert(!(call) && strstr(splitsum_last_error(), cause))

static atomic_bool is_forking = true;

/* It holds the recorder's lock for much of the time, so that some fork copies that. */
static void *keep_recording(void *recorder) {
  while (is_forking) assert(splitsum_set_flag(recorder, "flag", false));
  return NULL;
}

static void bad_options_are_refused(splitsum_options sound) {
  splitsum_options options = sound;
  FAILS(splitsum_open(NULL), "NULL");
  options.headers = (const char *[]){"x-app", "a\r\nb", NULL};
  FAILS(splitsum_open(&options), "header");
  options.headers = (const char *[]){"x-app", NULL};
  FAILS(splitsum_open(&options), "without a value");
  options = sound;
  options.public_by = NULL;
  FAILS(splitsum_open(&options), "one label for each of channel");
  options.task = "<html>";
  FAILS(splitsum_open(&options), "public file");
  FAILS(splitsum_add(NULL, "count", NULL, 1), "NULL");
  FAILS(splitsum_tick(NULL), "NULL");
  splitsum_close(NULL);
}

static void bad_values_are_ignored(const splitsum_recorder *recorder) {
  FAILS(splitsum_add(recorder, NULL, NULL, 1), "NULL");
  FAILS(splitsum_add(recorder, "\xff", NULL, 1), "UTF-8");
  FAILS(splitsum_add(recorder, "count", NULL, INT64_MIN), "whole numbers");
  FAILS(splitsum_add(recorder, "errors", "other", 1), "unknown label");
  FAILS(splitsum_sample_number(recorder, "load", NAN), "finite");
  FAILS(splitsum_set_number(recorder, "count", INFINITY), "whole numbers");
  FAILS(splitsum_set_label(recorder, "theme", NULL), "NULL");
  FAILS(splitsum_sample_flag(recorder, "load", true), "one number");
}

static void forks_add_only_their_own(splitsum_recorder *recorder) {
  pthread_t thread;
  assert(pthread_create(&thread, NULL, keep_recording, recorder) == 0);
  for (int count = 0; count < 50; count++) {
    int status;
    pid_t child = fork();
    if (child == 0) {
      alarm(100);
      assert(splitsum_add(recorder, "count", NULL, 1));
      splitsum_close(recorder);
      _exit(0);
    }
    assert(waitpid(child, &status, 0) == child && status == 0);
  }
  is_forking = false;
  assert(pthread_join(thread, NULL) == 0);
}

static void send_a_ping(const splitsum_recorder *recorder) {
  splitsum_tick_state state;
  while ((state = splitsum_tick(recorder)) == SPLITSUM_WAITING) nanosleep(&(struct timespec){0, 100000000}, NULL);
  assert(state == SPLITSUM_SENT && !*splitsum_last_error());
}

static void *keep_saving(void *recorder) {
  for (;; pthread_testcancel()) assert(splitsum_add(recorder, "count", NULL, 1) && splitsum_save(recorder));
}

/* A save that was cut short would keep its locks, and the opt-out could not erase its values. */
static void a_cancelled_thread_ends_its_call(splitsum_options options) {
  options.folder = "cancelled";
  splitsum_recorder *recorder = splitsum_open(&options);
  for (int count = 0; count < 20; count++) {
    pthread_t thread;
    assert(splitsum_set_enabled(recorder, true) && pthread_create(&thread, NULL, keep_saving, recorder) == 0);
    nanosleep(&(struct timespec){0, count * 100000}, NULL);
    assert(pthread_cancel(thread) == 0 && pthread_join(thread, NULL) == 0 && splitsum_set_enabled(recorder, false));
  }
  splitsum_close(recorder);
}

/* Root has no such limit, so the child becomes a user that has no other thread. */
static void a_tick_fails_with_room_for_just_one_thread(splitsum_options options) {
  int status;
  options.folder = "crowded";
  pid_t child = fork();
  if (child == 0) {
    splitsum_recorder *recorder = splitsum_open(&options);
    assert(geteuid() != 0 || setuid((1 << 24) + getpid()) == 0);
    assert(setrlimit(RLIMIT_NPROC, &(struct rlimit){2, 2}) == 0);
    FAILS(splitsum_tick(recorder), "Resource temporarily unavailable");
    _exit(0);
  }
  assert(waitpid(child, &status, 0) == child && status == 0);
}

static void an_unknown_name_is_told_by_a_tick(splitsum_options options) {
  options.folder = "mistyped";
  splitsum_recorder *recorder = splitsum_open(&options);
  FAILS(splitsum_add(recorder, "other", NULL, 1), "unknown metric");
  assert(splitsum_tick(recorder) == SPLITSUM_LOST && strstr(splitsum_last_error(), "unknown metric"));
  splitsum_close(recorder);
}

static void *use_every_call(void *given) {
  char **arguments = given;
  splitsum_options options = {
      .task = arguments[1],
      .folder = "telemetry",
      .public_by = (const char *[]){"channel", "beta", NULL},
      .headers = (const char *[]){"x-app", "ours", NULL},
      .leader_ca = arguments[2],
      .helper_ca = arguments[3],
      .timeout_ms = 100000,
  };
  bad_options_are_refused(options);
  a_cancelled_thread_ends_its_call(options);
  a_tick_fails_with_room_for_just_one_thread(options);
  an_unknown_name_is_told_by_a_tick(options);

  splitsum_recorder *recorder = splitsum_open(&options);
  assert(splitsum_add(recorder, "count", NULL, 500) && splitsum_save(recorder) && splitsum_set_enabled(recorder, false));
  splitsum_close(recorder);
  recorder = splitsum_open(&options);
  assert(!splitsum_is_enabled(recorder) && splitsum_tick(recorder) == SPLITSUM_DISABLED);
  assert(splitsum_set_enabled(recorder, true) && splitsum_is_enabled(recorder));

  assert(splitsum_add(recorder, "count", NULL, 100) && splitsum_add(recorder, "errors", "tls", INT64_MAX));
  assert(splitsum_sample_number(recorder, "load", 850) && splitsum_set_number(recorder, "tabs", 7));
  assert(splitsum_sample_label(recorder, "theme", "light") && splitsum_set_label(recorder, "theme", "dark"));
  bad_values_are_ignored(recorder);
  forks_add_only_their_own(recorder);
  assert(splitsum_set_flag(recorder, "flag", true));
  /* The forks may have queued a ping of their own. */
  send_a_ping(recorder);
  send_a_ping(recorder);
  splitsum_close(recorder);
  return NULL;
}

int main(int count, char **arguments) {
  pthread_t thread;
  pthread_attr_t small;
  assert(count == 4);
  feenableexcept(FE_INVALID | FE_OVERFLOW | FE_DIVBYZERO);
  assert(pthread_attr_init(&small) == 0 && pthread_attr_setstacksize(&small, 32 << 10) == 0);
  assert(pthread_create(&thread, &small, use_every_call, arguments) == 0 && pthread_join(thread, NULL) == 0);
}
