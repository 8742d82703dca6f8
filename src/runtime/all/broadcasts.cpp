#include "runtime/all/broadcasts.hpp"

#include <algorithm>

#include "runtime/execute/delivery.hpp"
#include "runtime/execute/run.hpp"

namespace tandem::runtime {
namespace {

// Sorted, because the order of the table depends on what other groups have done.
std::vector<std::string> names_addressed(const ProcessTable& processes, const letter::Broadcast& broadcast) {
    std::vector<std::string> names;
    for (std::size_t place = 0; place < processes.size(); ++place) {
        const std::string_view name = processes.name_at(place);
        if (!name.starts_with(broadcast.prefix)) continue;
        if (stays_in_group(name, broadcast.from) != broadcast.is_for_own_group()) continue;
        if (broadcast.is_for_own_group() || broadcast.points.range().contains(point_of(name))) names.emplace_back(name);
    }
    std::ranges::sort(names);
    return names;
}

}  // namespace

void send_broadcast(Turn& turn, Process& author, ByteView prefix, ByteView message) {
    send_letter(turn, author, letter::Broadcast{author.name, author.name, {}, prefix, message});
    for (ShardId shard = 0; shard < turn.layout().size(); ++shard) {
        const auto points = letter::Points::of(turn.layout().range_of(shard));
        send_letter(turn, author, letter::Broadcast{{}, author.name, points, prefix, message});
    }
}

void on_broadcast(Turn& turn, const letter::Broadcast& broadcast) {
    for (const std::string& name : names_addressed(turn.shard.processes, broadcast)) {
        const Process* const process = turn.shard.processes.find(name);
        if (process == nullptr || !process->is_alive()) continue;
        const letter::Message message{name, broadcast.from, broadcast.message};
        if (broadcast.is_for_own_group()) {  // The sender's run goes on.
            receive_message(turn, message);
            continue;
        }
        begin_run(turn, hash64(name, turn.logged_runs), limits::steps_per_event, limits::send_bytes_per_timer_run);
        receive_message(turn, message);
        finish_run(turn, name);
    }
}

}  // namespace tandem::runtime
