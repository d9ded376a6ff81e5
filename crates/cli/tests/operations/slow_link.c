// Preloaded by import.rs. What $SLOW_HOST sends arrives at 125 kB a second.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

enum { MICROSECONDS_PER_BYTE = 8 };

ssize_t recv(int socket, void *buffer, size_t length, int flags) {
    __typeof__(recv) *real = dlsym(RTLD_NEXT, "recv");
    struct sockaddr_in peer;
    socklen_t size = sizeof peer;
    if (getpeername(socket, (struct sockaddr *)&peer, &size) != 0 || peer.sin_family != AF_INET ||
        peer.sin_addr.s_addr != inet_addr(getenv("SLOW_HOST"))) {
        return real(socket, buffer, length, flags);
    }
    ssize_t count = real(socket, buffer, length, flags);
    if (count > 0) {
        usleep(count * MICROSECONDS_PER_BYTE);
    }
    return count;
}
