#include "runtime/state/process.hpp"

#include "runtime/state/block_pool.hpp"

namespace tandem::runtime {
namespace {

// A record's block grows in the allocator's own steps. Each size that a usual name needs has a pool.
constexpr std::size_t block_step = 16;
constinit thread_local std::array<BlockPool, 5> spare_records;

std::size_t steps_for(std::size_t name_bytes) {
    return (name_bytes + block_step - 1) / block_step - 1;
}

}  // namespace

// With a name of 15 bytes and the allocator's own word, that is three cache lines. Each byte counts millions of times.
static_assert(sizeof(Process) <= 168);

std::unique_ptr<Process> Process::named(std::string_view name) {
    const std::size_t length = name.size();
    const std::size_t length_bytes = length < long_name ? 1 : 1 + sizeof length;
    const std::size_t steps = steps_for(length_bytes + length);
    const std::size_t bytes = sizeof(Process) + (steps + 1) * block_step;
    char* const block =
        static_cast<char*>(steps < spare_records.size() ? spare_records[steps].take(bytes) : ::operator new(bytes));
    char* const behind = block + sizeof(Process);
    *behind = static_cast<char>(std::min<std::size_t>(length, long_name));
    if (length >= long_name) std::memcpy(behind + 1, &length, sizeof length);
    copy_bytes(behind + length_bytes, name);
    return std::unique_ptr<Process>(::new (block) Process);
}

void Process::operator delete(Process* process, std::destroying_delete_t /*tag*/) {
    const std::size_t steps = steps_for(1 + process->name().size());
    process->~Process();
    steps < spare_records.size() ? spare_records[steps].give(process) : ::operator delete(process);
}

}  // namespace tandem::runtime
