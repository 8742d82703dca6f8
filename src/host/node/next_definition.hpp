// For a function that this program defines in place of a system library's, and that passes most calls on.
#pragma once

#include <dlfcn.h>

#include <atomic>

namespace tandem {

// The definition that `Override` hides. It needs neither the heap nor a static's guard, which are among those hidden.
template <auto& Override>
auto* next_definition(const char* name) {
    static constinit std::atomic<void*> cached = nullptr;
    void* next = cached.load(std::memory_order_relaxed);
    if (next == nullptr) [[unlikely]] {
        cached = next = ::dlsym(RTLD_NEXT, name);
    }
    return reinterpret_cast<decltype(&Override)>(next);
}

}  // namespace tandem
