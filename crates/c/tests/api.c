/* The installed library, against the clusters in the folder D. Its arguments are the texts of the task and of both authorities. */

#define _POSIX_C_SOURCE 200809L

#include <assert.h>
#include <math.h>
#include <pthread.h>
#include <splitsum.h>
#include <stdatomic.h>
#include <string.h>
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
  FAILS(splitsum_add(recorder, "other", NULL, 1), "unknown metric");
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

int main(int count, char **arguments) {
  assert(count == 4);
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
}
