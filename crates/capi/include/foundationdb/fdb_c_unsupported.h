// Features that Ledgerline leaves out, declared so that FoundationDB's bindings compile.
// Every one of these fails with error 2108. Include fdb_c.h, not this file.

typedef struct FDBTenant FDBTenant;

#pragma pack(push, 4)
typedef struct FDBKeyRange {
  const uint8_t *begin_key;
  int begin_key_length;
  const uint8_t *end_key;
  int end_key_length;
} FDBKeyRange;
#pragma pack(pop)

#define FDB_BYTES(name) const uint8_t *name, int name##_length
#define FDB_RANGE FDB_BYTES(begin), FDB_BYTES(end)

#ifdef __cplusplus
extern "C" {
#endif

// Operating a cluster, which is the job of the `ledgerline` command.
FDBFuture *fdb_database_reboot_worker(FDBDatabase *, FDB_BYTES(address), fdb_bool_t check, int seconds);
FDBFuture *fdb_database_force_recovery_with_data_loss(FDBDatabase *, FDB_BYTES(datacenter));
FDBFuture *fdb_database_create_snapshot(FDBDatabase *, FDB_BYTES(id), FDB_BYTES(command));

// Tenants and their quotas.
fdb_error_t fdb_database_open_tenant(FDBDatabase *, FDB_BYTES(name), FDBTenant **out);
fdb_error_t fdb_tenant_create_transaction(FDBTenant *, FDBTransaction **out);
FDBFuture *fdb_tenant_get_id(FDBTenant *);
void fdb_tenant_destroy(FDBTenant *);
FDBFuture *fdb_transaction_get_total_cost(FDBTransaction *);

// Blob granules, of a database and of a tenant alike.
#define FDB_BLOB_FUNCTIONS(prefix, Owner)                                                          \
  FDBFuture *prefix##_blobbify_range(Owner *, FDB_RANGE);                                          \
  FDBFuture *prefix##_blobbify_range_blocking(Owner *, FDB_RANGE);                                 \
  FDBFuture *prefix##_unblobbify_range(Owner *, FDB_RANGE);                                        \
  FDBFuture *prefix##_list_blobbified_ranges(Owner *, FDB_RANGE, int limit);                       \
  FDBFuture *prefix##_verify_blob_range(Owner *, FDB_RANGE, int64_t version);                      \
  FDBFuture *prefix##_flush_blob_range(Owner *, FDB_RANGE, fdb_bool_t compact, int64_t version);   \
  FDBFuture *prefix##_purge_blob_granules(Owner *, FDB_RANGE, int64_t version, fdb_bool_t force);  \
  FDBFuture *prefix##_wait_purge_granules_complete(Owner *, FDB_BYTES(key));
FDB_BLOB_FUNCTIONS(fdb_database, FDBDatabase)
FDB_BLOB_FUNCTIONS(fdb_tenant, FDBTenant)
FDBFuture *fdb_transaction_get_blob_granule_ranges(FDBTransaction *, FDB_RANGE, int limit);
fdb_error_t fdb_future_get_keyrange_array(FDBFuture *, const FDBKeyRange **out, int *out_count);
fdb_error_t fdb_future_get_bool(FDBFuture *, fdb_bool_t *out);

#ifdef __cplusplus
}
#endif

#undef FDB_BLOB_FUNCTIONS
#undef FDB_RANGE
#undef FDB_BYTES
