#include "replication/repair/loading.hpp"

namespace tandem {
namespace {

// A node whose handlers are slow or stuck keeps the others from their turns for no longer than this.
constexpr std::chrono::milliseconds longest_piece{100};

}  // namespace

void pace_loading(LaneContext& lane, std::span<Membership* const> memberships) {
    lane.has_loading = std::ranges::any_of(memberships, [](Membership* each) { return each->replica.open_piece(); });
    std::size_t running = 0;
    std::vector<Replica*> waiting;
    for (Membership* each : memberships) {
        Replica& replica = each->replica;
        if (replica.awaits_piece()) waiting.push_back(&replica);
        if (replica.is_node_busy() && replica.last_piece_at() + longest_piece > lane.now) ++running;
    }
    std::ranges::stable_sort(waiting, {}, &Replica::last_piece_at);
    for (Replica* replica : waiting) {
        if (running++ >= lane.tuning.replays_at_once) return;
        replica->replay_piece();
    }
}

}  // namespace tandem
