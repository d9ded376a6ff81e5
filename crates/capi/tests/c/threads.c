/* Many threads start, cancel, abandon and destroy things in random orders, some on a shared transaction.
 * Meant to run under valgrind. Usage: threads CLUSTER_FILE ROUNDS */
#define FDB_API_VERSION 730
#include <assert.h>
#include <foundationdb/fdb_c.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define THREADS 8
#define FUTURES 6
#define BYTES(text) (const uint8_t *)(text), (int)strlen(text)

static const char *cluster_file;
static int rounds;
static FDBDatabase *db;
static FDBTransaction *shared;
static atomic_int callbacks_set, callbacks_run, commits, checksum;

static void touch(const uint8_t *bytes, int length) {
    for (int i = 0; i < length; i++) checksum += bytes[i];
}

/* Reads whatever the future holds, so that valgrind sees any dangling pointer. */
static void inspect(FDBFuture *future) {
    const uint8_t *bytes;
    const FDBKeyValue *rows;
    int length;
    fdb_bool_t flag;
    if (!fdb_future_get_value(future, &flag, &bytes, &length) && flag) touch(bytes, length);
    if (!fdb_future_get_key(future, &bytes, &length)) touch(bytes, length);
    if (!fdb_future_get_keyvalue_array(future, &rows, &length, &flag)) {
        for (int i = 0; i < length; i++) {
            touch(rows[i].key, rows[i].key_length);
            touch(rows[i].value, rows[i].value_length);
        }
    }
}

static void count(FDBFuture *future, void *unused) {
    (void)unused;
    assert(fdb_future_is_ready(future));
    callbacks_run++;
}

static void inspect_and_destroy(FDBFuture *future, void *unused) {
    inspect(future);
    count(future, unused);
    fdb_future_destroy(future);
}

static void set_callback(FDBFuture *future, FDBCallback callback) {
    callbacks_set++;
    assert(!fdb_future_set_callback(future, callback, NULL));
}

static FDBFuture *start(FDBTransaction *tr, unsigned *seed) {
    char key[] = {'t', 'a' + rand_r(seed) % 20, 0};
    if (rand_r(seed) % 2) fdb_transaction_set(tr, BYTES(key), BYTES("value"));
    switch (rand_r(seed) % 8) {
    case 0: return fdb_transaction_get_read_version(tr);
    case 1: return fdb_transaction_get_key(tr, BYTES(key), 0, 2, 0);
    case 2:
        return fdb_transaction_get_range(tr, BYTES("t"), 0, 1, BYTES("u"), 0, 1, 10, 0, FDB_STREAMING_MODE_WANT_ALL, 0,
                                         0, rand_r(seed) % 2);
    case 3: return fdb_transaction_watch(tr, BYTES(key));
    case 4: return fdb_transaction_get_versionstamp(tr);
    default: return fdb_transaction_get(tr, BYTES(key), rand_r(seed) % 2);
    }
}

static void wait_and_destroy(FDBFuture *future) {
    assert(!fdb_future_block_until_ready(future));
    inspect(future);
    fdb_future_release_memory(future);
    fdb_future_destroy(future);
}

static void dispose(FDBFuture *future, unsigned *seed) {
    switch (rand_r(seed) % 4) {
    case 0: fdb_future_destroy(future); break;
    case 1:
        set_callback(future, count);
        fdb_future_destroy(future);
        break;
    case 2: set_callback(future, inspect_and_destroy); break;
    default:
        fdb_future_cancel(future);
        wait_and_destroy(future);
    }
}

static void finish(FDBTransaction *tr, unsigned *seed) {
    int64_t milliseconds = 1;
    switch (rand_r(seed) % 8) {
    case 0: fdb_transaction_cancel(tr); break;
    case 1: fdb_transaction_reset(tr); break;
    case 2: assert(!fdb_transaction_set_option(tr, FDB_TR_OPTION_TIMEOUT, (uint8_t *)&milliseconds, 8)); break;
    case 3: dispose(fdb_transaction_on_error(tr, 1020), seed); break;
    case 4: dispose(fdb_transaction_commit(tr), seed); break;
    default: {
        FDBFuture *commit = fdb_transaction_commit(tr);
        assert(!fdb_future_block_until_ready(commit));
        commits += !fdb_future_get_error(commit);
        fdb_future_destroy(commit);
    }
    }
}

static void *work(void *index) {
    unsigned seed = (uintptr_t)index;
    for (int round = 0; round < rounds; round++) {
        FDBDatabase *own_db = NULL;
        FDBTransaction *tr = shared;
        if (rand_r(&seed) % 20 == 0) assert(!fdb_create_database(cluster_file, &own_db));
        if (rand_r(&seed) % 4) assert(!fdb_database_create_transaction(own_db ? own_db : db, &tr));
        if (own_db) fdb_database_destroy(own_db); /* Its transaction lives on. */

        FDBFuture *futures[FUTURES];
        int early = rand_r(&seed) % FUTURES;
        for (int i = 0; i < FUTURES; i++) futures[i] = start(tr, &seed);
        for (int i = 0; i < early; i++) dispose(futures[i], &seed);
        finish(tr, &seed);
        if (tr == shared) fdb_transaction_reset(tr);
        else fdb_transaction_destroy(tr); /* Its futures live on. */
        for (int i = early; i < FUTURES; i++) dispose(futures[i], &seed);
    }
    return NULL;
}

static atomic_int links_left;

/* Each read is answered at once from the transaction's own write. The chain must not use up the stack. */
static void next_link(FDBFuture *future, void *tr) {
    fdb_future_destroy(future);
    if (--links_left) assert(!fdb_future_set_callback(fdb_transaction_get(tr, BYTES("k"), 0), next_link, tr));
}

static void chain_callbacks(void) {
    FDBTransaction *tr;
    assert(!fdb_database_create_transaction(db, &tr));
    fdb_transaction_set(tr, BYTES("k"), BYTES("v"));
    links_left = 200 * rounds;
    next_link(NULL, tr);
    while (links_left) usleep(1000);
    fdb_transaction_destroy(tr);
}

/* Mistakes that a library can notice must come back as errors. */
static void misuse(void) {
    FDBTransaction *tr;
    FDBDatabase *missing;
    assert(!fdb_create_database("/no/such/file", &missing));
    assert(!fdb_database_create_transaction(missing, &tr));
    FDBFuture *version = fdb_transaction_get_read_version(tr);
    assert(fdb_future_get_error(version) == 1515);
    fdb_future_destroy(version);
    fdb_transaction_destroy(tr);
    fdb_database_destroy(missing);
    assert(fdb_database_create_transaction(NULL, &tr) == 2000);
    assert(!fdb_database_create_transaction(db, &tr));
    assert(fdb_transaction_set_option(tr, 123456, NULL, 0) == 2007);
    FDBFuture *futures[] = {
        fdb_transaction_get(NULL, BYTES("k"), 0),
        fdb_transaction_get(tr, NULL, 5, 0),
        fdb_transaction_get(tr, (const uint8_t *)"k", -1, 0),
        fdb_transaction_get_range(tr, BYTES("a"), 0, 1, BYTES("b"), 0, 1, 0, 0, 77, 0, 0, 0),
    };
    for (size_t i = 0; i < sizeof futures / sizeof *futures; i++) {
        assert(!fdb_future_block_until_ready(futures[i]));
        assert(fdb_future_get_error(futures[i]) == 2000);
        fdb_future_destroy(futures[i]);
    }
    wait_and_destroy(fdb_transaction_get_key(tr, BYTES("t"), 1, INT32_MAX, 0));
    wait_and_destroy(fdb_transaction_get_key(tr, BYTES("t"), 0, INT32_MIN, 0));
    fdb_transaction_destroy(tr);
    fdb_future_destroy(NULL);
}

static void *run_network(void *unused) {
    assert(!fdb_run_network());
    return unused;
}

int main(int argc, char **argv) {
    assert(argc == 3);
    cluster_file = argv[1];
    rounds = atoi(argv[2]);
    pthread_t network, threads[THREADS];
    assert(!fdb_select_api_version(FDB_API_VERSION));
    assert(!fdb_setup_network());
    pthread_create(&network, NULL, run_network, NULL);
    assert(!fdb_create_database(cluster_file, &db));
    assert(!fdb_database_create_transaction(db, &shared));

    misuse();
    chain_callbacks();
    for (uintptr_t i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);

    /* Stopping ends whatever is pending, and later calls fail instead of hanging. */
    assert(!fdb_stop_network());
    pthread_join(network, NULL);
    wait_and_destroy(fdb_transaction_get(shared, BYTES("k"), 0));
    fdb_transaction_destroy(shared);
    fdb_database_destroy(db);
    assert(callbacks_run == callbacks_set);
    assert(commits > 0);
    return 0;
}
