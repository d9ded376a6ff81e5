// Passes for the library of a cluster whose versions are LEAP above its real ones. Link it with libfdb_c.so.
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>

int fdb_future_get_int64(void *future, int64_t *out) {
    int (*real)(void *, int64_t *) = dlsym(dlopen("libfdb_c.so", RTLD_NOW), "fdb_future_get_int64");
    int error = real(future, out);
    *out += atoll(getenv("LEAP"));
    return error;
}
