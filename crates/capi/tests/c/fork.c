// A server that forks before it starts the network thread. All its processes can use the library if
// the fork comes before the first database is opened, and only the first to try if it comes after.
#define FDB_USE_LATEST_API_VERSION
#include <assert.h>
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define OK(call) assert((call) == 0)

enum { WORKERS = 3, COMMITS = 20, DESCRIPTORS_MAX = 1024, SECONDS_MAX = 100 };
enum { FORKS = 300, CANCELLED = 1025, INVALID_CALL = 2000 };

static const char *cluster_file;

static void *run_network(void *unused) {
  OK(fdb_run_network());
  return unused;
}

static fdb_error_t error_of(FDBFuture *future) {
  OK(fdb_future_block_until_ready(future));
  return fdb_future_get_error(future);
}

static void ignore(FDBFuture *future, void *unused) {}

static void work(FDBDatabase *db) {
  pthread_t network;
  OK(pthread_create(&network, NULL, run_network, NULL));
  for (int count = 0; count < COMMITS; count++) {
    FDBTransaction *tr;
    fdb_error_t error;
    OK(fdb_database_create_transaction(db, &tr));
    do {
      fdb_transaction_set(tr, (const uint8_t *)"key", 3, NULL, 0);
      error = error_of(fdb_transaction_commit(tr));
    } while (error && error_of(fdb_transaction_on_error(tr, error)) == 0);
    OK(error);
  }
}

// Processes that share one take each other's events, which crashes them only now and then.
static int event_loops(void) {
  int count = 0;
  for (int descriptor = 0; descriptor < DESCRIPTORS_MAX; descriptor++) {
    char path[32], target[32] = "";
    snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
    count += readlink(path, target, sizeof target - 1) > 0 && strstr(target, "[eventpoll]");
  }
  return count;
}

static void await_children(void) {
  for (int status; wait(&status) > 0;) {
    OK(status);
  }
}

static void assert_refused(FDBDatabase *db, FDBTransaction *older) {
  FDBDatabase *other;
  assert(fdb_run_network() == INVALID_CALL);
  assert(fdb_create_database(cluster_file, &other) == INVALID_CALL);
  assert(error_of(fdb_transaction_commit(older)) == INVALID_CALL);
  FDBTransaction *tr;
  assert(fdb_database_create_transaction(db, &tr) == INVALID_CALL);
}

// As a daemon does. The parent's commits would have the same ids as the child's.
static void leave_database_to_child(void) {
  FDBDatabase *db;
  FDBTransaction *tr;
  OK(fdb_create_database(cluster_file, &db));
  OK(fdb_database_create_transaction(db, &tr));
  if (fork() == 0) {
    alarm(SECONDS_MAX);
    work(db);
    _exit(0);
  }
  await_children();
  assert_refused(db, tr);
}

// As a binding's finalizers do when a child exits. The parent's futures must still end.
static void clean_up_in_children(FDBDatabase *db) {
  FDBTransaction *tr;
  OK(fdb_database_create_transaction(db, &tr));
  FDBFuture *watch = fdb_transaction_watch(tr, (const uint8_t *)"watched", 7);
  FDBFuture *stamp = fdb_transaction_get_versionstamp(tr);
  for (int first = 0; first < 4; first++) {
    if (fork() == 0) {
      alarm(SECONDS_MAX);
      if (first == 1) fdb_transaction_cancel(tr);
      if (first == 2) fdb_transaction_reset(tr);
      if (first == 3) fdb_future_destroy(watch);
      fdb_transaction_destroy(tr);
      fdb_future_destroy(stamp);
      fdb_database_destroy(db);
      _exit(0);
    }
  }
  await_children();
  fdb_transaction_destroy(tr);
  assert(error_of(watch) == CANCELLED && error_of(stamp) == CANCELLED);
}

struct handles {
  FDBDatabase *db;
  FDBFuture *future;
};

static void *take_locks(void *argument) {
  const struct handles *handles = argument;
  const int64_t retries = -1;
  int64_t version;
  FDBTransaction *tr;
  fdb_database_set_option(handles->db, FDB_DB_OPTION_TRANSACTION_RETRY_LIMIT, (const uint8_t *)&retries, 8);
  fdb_database_get_main_thread_busyness(handles->db);
  if (fdb_database_create_transaction(handles->db, &tr) == 0) fdb_transaction_destroy(tr);
  fdb_future_block_until_ready(handles->future);
  fdb_future_get_error(handles->future);
  fdb_future_get_int64(handles->future, &version);
  fdb_future_set_callback(handles->future, ignore, NULL);
  return NULL;
}

static void *keep_taking_locks(void *handles) {
  for (;;) take_locks(handles);
  return NULL;
}

// Some of the children are made while the thread holds a lock, which then nobody will release.
static void fork_beside_a_busy_thread(FDBDatabase *db) {
  static struct handles handles;
  FDBTransaction *tr;
  pthread_t thread;
  OK(fdb_database_create_transaction(db, &tr));
  handles = (struct handles){db, fdb_transaction_get_read_version(tr)};
  OK(error_of(handles.future));
  OK(pthread_create(&thread, NULL, keep_taking_locks, &handles));
  for (int count = 0; count < FORKS; count++) {
    if (fork() == 0) {
      alarm(SECONDS_MAX);
      close(STDERR_FILENO);
      take_locks(&handles);
      fdb_future_release_memory(handles.future);
      _exit(0);
    }
    await_children();
  }
}

int main(int argc, char **argv) {
  FDBDatabase *db;
  const int inherited = event_loops();
  assert(argc == 2);
  cluster_file = argv[1];
  OK(fdb_select_api_version(FDB_API_VERSION));
  OK(fdb_setup_network());
  assert(event_loops() == inherited);
  for (int worker = 0; worker < WORKERS; worker++) {
    if (fork() == 0) {
      alarm(SECONDS_MAX);
      OK(fdb_create_database(cluster_file, &db));
      work(db);
      _exit(0);
    }
  }
  await_children();

  if (fork() == 0) {
    alarm(2 * SECONDS_MAX);
    leave_database_to_child();
    _exit(0);
  }
  await_children();

  // The parent is first, by a request that it has only begun.
  FDBTransaction *tr;
  OK(fdb_create_database(cluster_file, &db));
  assert(event_loops() > inherited);
  OK(fdb_database_create_transaction(db, &tr));
  FDBFuture *pending = fdb_transaction_get_read_version(tr);
  if (fork() == 0) {
    alarm(SECONDS_MAX);
    assert(fdb_future_block_until_ready(pending) == INVALID_CALL);
    assert(fdb_future_set_callback(pending, ignore, NULL) == INVALID_CALL);
    assert_refused(db, tr);
    _exit(0);
  }
  await_children();
  work(db);
  clean_up_in_children(db);
  fork_beside_a_busy_thread(db);
  _exit(0);
}
