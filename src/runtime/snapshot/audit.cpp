#include "runtime/snapshot/audit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "runtime/flow/pressure.hpp"
#include "runtime/snapshot/loadability.hpp"

namespace tandem::runtime {
namespace {

// A steady state is audited about once for every eight of its bytes in events. A growing one is left alone only
// gradually, and is watched more closely as it nears the limit.
std::uint8_t next_shift(const Process& process, std::size_t size) {
    constexpr int rarest_for_small_states = 8;
    const int steady = std::max<int>(rarest_for_small_states, static_cast<int>(std::bit_width(size / 8)));
    if (size <= process.audited_size) return static_cast<std::uint8_t>(steady);
    const std::size_t room = limits::state_bytes - std::min(size, limits::state_bytes);
    const int affordable = static_cast<int>(std::bit_width(room / (size - process.audited_size))) - 2;
    return static_cast<std::uint8_t>(std::clamp(process.audit_shift + std::min(affordable, 3), 0, steady));
}

// Returns the state's size.
std::size_t digest_state(Turn& turn, Process& process) {
    Buffer& state = turn.workspace.state;
    state.clear();
    process.save_state(state);
    const std::size_t size = state.size();
    turn.shard.digests.record(hash64(state.view()), process.place, 0, turn.shard.position.index);
    if (size > limits::mib) state = Buffer();
    if (size > limits::state_bytes && !process.is_parked()) {
        park(turn, process, Parked::Why::state,
             fmt::format("its state of {} bytes is over the limit of {} MiB", size, limits::state_bytes / limits::mib));
    }
    return size;
}

}  // namespace

void audit(Turn& turn, Process& process) {
    const std::size_t size = digest_state(turn, process);
    process.cannot_rest = false;
    process.audit_shift = next_shift(process, size);
    process.audited_size = static_cast<std::uint32_t>(std::min(size, limits::state_bytes));
    constexpr std::size_t cheap_to_load = 64 * limits::kib;  // A larger one is left to the next snapshot.
    if (size <= cheap_to_load) try_loading(turn, process.place);
}

void audit_sample(Turn& turn) {
    ShardState& shard = turn.shard;
    if (shard.last_active == 0 || shard.now < shard.next_sampled_audit) return;
    const std::size_t place = std::exchange(shard.last_active, 0) - 1;
    if (place >= shard.processes.size() || !shard.processes.at(place).instance) return;
    const std::size_t size = digest_state(turn, shard.processes.at(place));
    constexpr Duration rest_per_byte{200};  // 5 kB a second for each shard.
    constexpr Duration longest_rest = std::chrono::minutes(1);
    shard.next_sampled_audit = shard.now + std::min(longest_rest, rest_per_byte * static_cast<std::int64_t>(size));
}

}  // namespace tandem::runtime
