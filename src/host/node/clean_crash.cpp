#include "host/node/clean_crash.hpp"

#include <dlfcn.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <string_view>

#include "base/page.hpp"
#include "host/node/seal.hpp"

namespace tandem {
namespace {

// malloc aborts too, when it finds the heap broken, so it matters which function the module called.
bool is_deliberate_abort(std::span<void* const> stack) {
    const auto caller = std::ranges::find_if(stack, is_module_code);
    if (caller == stack.begin() || caller == stack.end()) return false;
    Dl_info callee{};
    // These functions end with a call, so the return address may lie in the next one.
    if (dladdr(static_cast<const char*>(*std::prev(caller)) - 1, &callee) == 0 || callee.dli_sname == nullptr)
        return false;
    const std::string_view name = callee.dli_sname;
    return name == "abort" || name.find("assert_fail") != std::string_view::npos;
}

bool is_mapped(std::uintptr_t address) {
    unsigned char is_resident = 0;
    return ::mincore(std::bit_cast<void*>(address / page_bytes * page_bytes), 1, &is_resident) == 0;
}

// An access beside mapped memory, even a read, may end a loop that has overwritten all before it.
bool is_far_from_memory(std::uintptr_t address) {
    return !is_mapped(address - page_bytes) && !is_mapped(address + page_bytes);
}

}  // namespace

bool is_clean_crash(const siginfo_t& info, const ucontext_t& context, std::span<void* const> stack) {
    if (is_initialising_static()) return false;
    if (info.si_signo == SIGABRT) return is_deliberate_abort(stack);
    if (!is_module_code(std::bit_cast<const void*>(context.uc_mcontext.gregs[REG_RIP]))) return false;
    if (info.si_signo == SIGSEGV) {
        return info.si_code == SEGV_MAPERR && is_far_from_memory(std::bit_cast<std::uintptr_t>(info.si_addr));
    }
    return info.si_signo != SIGBUS;
}

}  // namespace tandem
