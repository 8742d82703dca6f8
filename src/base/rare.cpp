#include "base/rare.hpp"

namespace tandem {
namespace {

// Keyed by the literal's address and kept for each thread, so that counting takes no lock.
std::map<const char*, std::uint64_t>& counts() {
    thread_local std::map<const char*, std::uint64_t> of_this_thread;
    return of_this_thread;
}

}  // namespace

void note_rare_path(const char* name) {
    ++counts()[name];
}

std::map<std::string, std::uint64_t> rare_paths_taken() {
    std::map<std::string, std::uint64_t> by_name;
    for (const auto& [name, count] : counts()) by_name[name] += count;
    return by_name;
}

}  // namespace tandem
