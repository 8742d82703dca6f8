#include "module/library.hpp"

#include <dlfcn.h>
#include <link.h>

#include <cstdlib>
#include <ctime>
#include <stdexcept>

#include "base/check.hpp"

namespace tandem {

void* load_library(const std::filesystem::path& file) {
    // Absolute, because dlopen searches the system's folders for a bare name.
    void* const handle = dlopen(std::filesystem::absolute(file).c_str(), RTLD_NOW | RTLD_LOCAL);
    if (handle == nullptr) throw std::runtime_error(dlerror());
    entry_of(handle)();
    return handle;
}

abi::Entry entry_of(void* handle) {
    const auto entry = reinterpret_cast<abi::Entry>(dlsym(handle, abi::entry_symbol));
    if (entry == nullptr) throw std::runtime_error(dlerror());
    return entry;
}

const abi::Rehearsing* rehearsing_of(void* handle) {
    const auto entry = reinterpret_cast<abi::RehearsingEntry>(dlsym(handle, abi::rehearsing_symbol));
    return entry == nullptr ? nullptr : entry();
}

bool is_loaded(const std::filesystem::path& file) {
    void* const handle = dlopen(file.c_str(), RTLD_NOW | RTLD_NOLOAD);
    if (handle != nullptr) dlclose(handle);
    return handle != nullptr;
}

char* base_of(void* handle) {
    const link_map* library = nullptr;
    TANDEM_CHECK(dlinfo(handle, RTLD_DI_LINKMAP, &library) == 0);
    return reinterpret_cast<char*>(library->l_addr);
}

Library open_library(const std::filesystem::path& file) {
    return {load_library(file), dlclose};
}

void forget_environment() {
    ::clearenv();
    ::setenv("TZ", "UTC0", 1);  // Without it, the box's /etc/localtime would count.
    ::tzset();
}

}  // namespace tandem
