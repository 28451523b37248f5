// Preloaded into a scan server. Resolves scan.test to the addresses in TPIR_TEST_ADDRESSES, which spaces separate.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>

typedef int (*resolve_function)(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    resolve_function resolve_name = (resolve_function)dlsym(RTLD_NEXT, "getaddrinfo");
    if (name == NULL || strcmp(name, "scan.test") != 0) {
        return resolve_name(name, service, hints, result);
    }
    char *addresses = strdup(getenv("TPIR_TEST_ADDRESSES")), *remainder = addresses, *address;
    int status = 0;
    while (status == 0 && (address = strsep(&remainder, " ")) != NULL) {
        status = resolve_name(address, service, hints, result);
        while (status == 0 && *result != NULL) {
            result = &(*result)->ai_next;
        }
    }
    free(addresses);
    return status;
}
