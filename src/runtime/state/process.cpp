#include "runtime/state/process.hpp"

namespace tandem::runtime {

// With a name of 15 bytes and the allocator's own word, that is three cache lines. Each byte counts millions of times.
static_assert(sizeof(Process) <= 168);

std::unique_ptr<Process> Process::named(std::string_view name) {
    const std::size_t length = name.size();
    const std::size_t length_bytes = length < long_name ? 1 : 1 + sizeof length;
    char* const block = static_cast<char*>(::operator new(sizeof(Process) + length_bytes + length));
    char* const behind = block + sizeof(Process);
    *behind = static_cast<char>(std::min<std::size_t>(length, long_name));
    if (length >= long_name) std::memcpy(behind + 1, &length, sizeof length);
    copy_bytes(behind + length_bytes, name);
    return std::unique_ptr<Process>(::new (block) Process);
}

}  // namespace tandem::runtime
