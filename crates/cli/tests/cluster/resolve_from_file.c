// Preloaded into tpir. Resolves the names in the file TPIR_TEST_HOSTS_FILE, each line of which is a name and an address.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef int (*resolve_function)(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    resolve_function resolve_name = (resolve_function)dlsym(RTLD_NEXT, "getaddrinfo");
    char listed_name[256], address[64];
    int is_listed = 0;
    FILE *file = fopen(getenv("TPIR_TEST_HOSTS_FILE"), "r");
    while (!is_listed && fscanf(file, "%255s %63s", listed_name, address) == 2) {
        is_listed = strcmp(listed_name, name) == 0;
    }
    fclose(file);
    return is_listed ? resolve_name(address, service, hints, result) : EAI_NONAME;
}
