/* Records an app's private telemetry, and sends it as one ping in each bucket of its task.
 *
 * Strings are UTF-8, end with a zero, and are not kept after a call. Any thread with a stack of 32 KB may call any function,
 * but not from a signal handler. None is a cancellation point. A function that fails returns false or NULL, and
 * splitsum_last_error() says why. None ends the program for a bad value or for a NULL. */

#ifndef SPLITSUM_H
#define SPLITSUM_H

#include <stdbool.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* One ping's values. Processes may share its folder. A forked process may go on using it, and starts with no unsaved values. */
typedef struct splitsum_recorder splitsum_recorder;

/* Set it to zeros first. Only the first two are needed. */
typedef struct splitsum_options {
  /* The text of the task's public file. */
  const char *task;
  /* Where the values are kept, unencrypted. It is made if need be. */
  const char *folder;
  /* This install's labels, if the task has slices: a name, its label and so on, and then NULL. */
  const char *const *public_by;
  /* What each upload gets, for a gateway of your own: a name, its value and so on, and then NULL. */
  const char *const *headers;
  /* The text of a PEM file, which is trusted for that operator in place of the system's authorities. */
  const char *leader_ca;
  const char *helper_ca;
  /* How long a tick tries a failing request again. With 0 it is 30 seconds. */
  uint32_t timeout_ms;
} splitsum_options;

/* How a tick has ended. */
typedef enum splitsum_tick_state {
  /* The values could not be saved, and stay in memory for the next tick. */
  SPLITSUM_FAILED = 0,
  /* No ping is due. */
  SPLITSUM_WAITING = 1,
  /* The Leader has accepted a ping. */
  SPLITSUM_SENT = 2,
  /* Values are dropped: a ping has been refused for good, or no metric or no slice takes them. */
  SPLITSUM_LOST = 3,
  /* A ping is left for a later tick. */
  SPLITSUM_PAUSED = 4,
  /* Another tick is sending the ping, or another process holds the folder's lock. */
  SPLITSUM_BUSY = 5,
  /* The recorder is turned off. */
  SPLITSUM_DISABLED = 6
} splitsum_tick_state;

/* Opens a ping's recorder. This needs no network. */
splitsum_recorder *splitsum_open(const splitsum_options *options);

/* Saves the values if it can, and frees the recorder. No other call may be using it. */
void splitsum_close(splitsum_recorder *recorder);

/* The next seven only touch memory. They ignore a value that does not fit, and then return false. */

/* Adds to a counter, up to its max. The label is NULL unless the counter has labels. */
bool splitsum_add(const splitsum_recorder *recorder, const char *metric, const char *label, int64_t amount);

/* Offer a value. The ping has one of the period's, each with the same chance, so results are by install. */
bool splitsum_sample_number(const splitsum_recorder *recorder, const char *metric, double value);
bool splitsum_sample_label(const splitsum_recorder *recorder, const char *metric, const char *value);
bool splitsum_sample_flag(const splitsum_recorder *recorder, const char *metric, bool value);

/* Replace a metric's value for this period. */
bool splitsum_set_number(const splitsum_recorder *recorder, const char *metric, double value);
bool splitsum_set_label(const splitsum_recorder *recorder, const char *metric, const char *value);
bool splitsum_set_flag(const splitsum_recorder *recorder, const char *metric, bool value);

/* Saves the values, and sends a ping if one is due. Call it at start and about once a minute, from a thread that may block.
 * Afterwards splitsum_last_error() has the cause of a failure, a loss or a new pause, and is otherwise empty. */
splitsum_tick_state splitsum_tick(const splitsum_recorder *recorder);

/* Saves the values. It needs no network, and waits for no other process. */
bool splitsum_save(const splitsum_recorder *recorder);

/* Turns the ping on or off for every process, version and slice, also after a restart. Turning it off erases all that has
 * not been sent. After a failure it holds in this process, and the next tick stores it. */
bool splitsum_set_enabled(const splitsum_recorder *recorder, bool enabled);

/* Whether it is on. Another process's change shows after the next tick. */
bool splitsum_is_enabled(const splitsum_recorder *recorder);

/* Why this thread's last failed call has failed. It is never NULL, shows no value, and lasts until the thread's next call. */
const char *splitsum_last_error(void);

#ifdef __cplusplus
}
#endif

#endif
