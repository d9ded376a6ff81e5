// What a program written for API version 510 sees: clusters, short versionstamp offsets, and
// transactions that outlive their errors. And at the newest version, mapped ranges.
#include <assert.h>
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <string.h>

#define OK(call) assert((call) == 0)
// A string literal, which may hold zeros, as a pointer and a length.
#define BYTES(literal) (const uint8_t *)(literal), sizeof(literal) - 1

static void *run_network(void *unused) {
  OK(fdb_run_network());
  return unused;
}

static FDBFuture *ready(FDBFuture *future) {
  OK(fdb_future_block_until_ready(future));
  return future;
}

static fdb_error_t error_of(FDBFuture *future) { return fdb_future_get_error(ready(future)); }

static void commit(FDBTransaction *tr, void (*write)(FDBTransaction *)) {
  fdb_error_t error;
  do {
    write(tr);
    error = error_of(fdb_transaction_commit(tr));
  } while (error && error_of(fdb_transaction_on_error(tr, error)) == 0);
  OK(error);
}

#if FDB_API_VERSION < 520

static FDBDatabase *open_database(const char *path) {
  FDBCluster *cluster;
  FDBDatabase *db;
  OK(fdb_future_get_cluster(ready(fdb_create_cluster(path)), &cluster));
  assert(error_of(fdb_cluster_create_database(cluster, BYTES("other"))) == 2013);
  FDBFuture *opening = ready(fdb_cluster_create_database(cluster, BYTES("DB")));
  OK(fdb_future_get_database(opening, &db));
  fdb_future_destroy(opening);
  fdb_cluster_destroy(cluster);
  return db;
}

static void write_stamps(FDBTransaction *tr) {
  fdb_transaction_clear_range(tr, BYTES("s"), BYTES("t"));
  fdb_transaction_atomic_op(tr, BYTES("s..........\1\0"), BYTES(""), FDB_MUTATION_TYPE_SET_VERSIONSTAMPED_KEY);
  fdb_transaction_atomic_op(tr, BYTES("s\xff"), BYTES("..........!"), FDB_MUTATION_TYPE_SET_VERSIONSTAMPED_VALUE);
}

static void check(FDBTransaction *tr) {
  int64_t committed, next;
  commit(tr, write_stamps);
  OK(fdb_transaction_get_committed_version(tr, &committed));
  OK(fdb_future_get_version(ready(fdb_transaction_get_read_version(tr)), &next));
  assert(next >= committed);

  const FDBKeyValue *rows;
  int count, more;
  fdb_transaction_reset(tr);
  FDBFuture *range = fdb_transaction_get_range(tr, BYTES("s"), 0, 1, BYTES("t"), 0, 1, 0, 0, FDB_STREAMING_MODE_WANT_ALL, 0, 0, 0);
  OK(fdb_future_get_keyvalue_array(ready(range), &rows, &count, &more));
  assert(count == 2 && rows[0].key_length == 11 && rows[1].value_length == 11);
  assert(memcmp((const char *)rows[0].key + 1, rows[1].value, 10) == 0);

  // Giving up leaves the transaction usable.
  int64_t one = 1;
  OK(fdb_transaction_set_option(tr, FDB_TR_OPTION_RETRY_LIMIT, (const uint8_t *)&one, 8));
  OK(error_of(fdb_transaction_on_error(tr, 1020)));
  assert(error_of(fdb_transaction_on_error(tr, 1020)) == 1020);
  OK(error_of(fdb_transaction_get(tr, BYTES("s"), 0)));
  assert(error_of(fdb_transaction_get(tr, BYTES("\xff\xff/unknown"), 0)) == 2004);
}

#else

static FDBDatabase *open_database(const char *path) {
  FDBDatabase *db;
  OK(fdb_create_database(path, &db));
  return db;
}

// Packed tuples: the index entries ("i", n), and the records ("r", n, part).
#define ENTRY(n) BYTES("\2i\0\x15" n)
#define RECORD(n, part) BYTES("\2r\0\x15" n "\x15" part)

static void write_index(FDBTransaction *tr) {
  fdb_transaction_clear_range(tr, BYTES("\2"), BYTES("\3"));
  fdb_transaction_set(tr, ENTRY("\1"), BYTES(""));
  fdb_transaction_set(tr, ENTRY("\2"), BYTES(""));
  fdb_transaction_set(tr, RECORD("\1", "\1"), BYTES("first"));
  fdb_transaction_set(tr, RECORD("\1", "\2"), BYTES("second"));
}

static void write_missing_record(FDBTransaction *tr) { fdb_transaction_set(tr, RECORD("\2", "\1"), BYTES("")); }

static FDBFuture *follow_index(FDBTransaction *tr, fdb_bool_t snapshot) {
  return fdb_transaction_get_mapped_range(tr, BYTES("\2i"), 0, 1, BYTES("\2j"), 0, 1, BYTES("\2r\0\2{K[1]}\0\2{...}\0"), 0, 0,
                                          FDB_STREAMING_MODE_WANT_ALL, 0, snapshot, 0);
}

static void check(FDBTransaction *tr, FDBTransaction *rival) {
  const FDBMappedKeyValue *rows;
  int count, more;
  commit(tr, write_index);
  fdb_transaction_reset(tr);
  OK(fdb_future_get_mappedkeyvalue_array(ready(follow_index(tr, 0)), &rows, &count, &more));
  assert(count == 2 && !more && rows[0].getRange.m_size == 2 && rows[1].getRange.m_size == 0);
  assert(memcmp(rows[0].getRange.data[1].value, "second", 6) == 0);
  assert(rows[1].getRange.begin.key.key_length == 5 && rows[1].getRange.end.key.key[4] == 3);

  // A record that appears where none was found is a conflict.
  commit(rival, write_missing_record);
  fdb_transaction_set(tr, BYTES("other"), BYTES(""));
  assert(error_of(fdb_transaction_commit(tr)) == 1020);

  fdb_transaction_reset(tr);
  assert(error_of(follow_index(tr, 1)) == 2108);
  fdb_transaction_clear(tr, RECORD("\2", "\1"));
  // FoundationDB would fail this batch already, and not only the next.
  OK(fdb_future_get_mappedkeyvalue_array(ready(follow_index(tr, 0)), &rows, &count, &more));
  assert(count == 1 && more);
  fdb_transaction_clear(tr, RECORD("\1", "\1"));
  assert(error_of(follow_index(tr, 0)) == 2039);
}

#endif

int main(int argc, char **argv) {
  pthread_t network;
  FDBTransaction *tr, *rival;
  assert(argc == 2);
  OK(fdb_select_api_version(FDB_API_VERSION));
  OK(fdb_setup_network());
  OK(pthread_create(&network, NULL, run_network, NULL));
  FDBDatabase *db = open_database(argv[1]);
  OK(fdb_database_create_transaction(db, &tr));
  OK(fdb_database_create_transaction(db, &rival));
#if FDB_API_VERSION < 520
  check(tr);
#else
  check(tr, rival);
#endif
  OK(fdb_stop_network());
  return pthread_join(network, NULL);
}
