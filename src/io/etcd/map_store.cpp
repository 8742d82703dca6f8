#include "io/etcd/map_store.hpp"

#include <spdlog/spdlog.h>

namespace tandem::etcd {

MapStore::MapStore(const BoxConfig& config, const std::filesystem::path& data, SeatsConfig seats, Agent& agent,
                   Wiring wiring)
    : self_(config.self),
      agent_(agent),
      wiring_(std::move(wiring)),
      seats_(std::move(seats), *this),
      seat_(config, data, seat_callbacks()),
      swapper_(config.keys, [this](const Blob& map) { on_stored(map); }) {}

void MapStore::stop() {
    swapper_.stop();
    seat_.shut_down();
}

void MapStore::try_swap(std::uint64_t expected, std::uint64_t version, Blob map) {
    swapper_.try_swap(expected, version, std::move(map));
}

Instant MapStore::tick(Instant now) {
    if (warm_ != may_coordinate()) {
        warm_ = !warm_;
        use_roster(seats_.roster());
    }
    return seats_.tick(now);
}

void MapStore::note(std::string_view line) {
    spdlog::info("{}", line);
}

LocalSeat::Callbacks MapStore::seat_callbacks() {
    return {.on_status =
                [this](SeatStatus status) {
                    wiring_.post([this, status] { seats_.on_seat_status(status, steady_now()); });
                },
            .on_stored = [this](const Blob& map) { on_stored(map); },
            .on_members =
                [this](const std::optional<std::vector<ListedMember>>& members) {
                    wiring_.post([this, members] { seats_.on_members(members, steady_now()); });
                }};
}

void MapStore::on_stored(const Blob& map) {
    wiring_.post([this, map] { on_map(*map); });
}

// The coordinator is the first box that works, so it is one of the first three even if two die at once.
bool MapStore::may_coordinate() const {
    const std::vector<Box>& boxes = seats_.boxes();
    if (self_ >= boxes.size()) return false;
    return std::count_if(boxes.begin(), boxes.begin() + self_, std::mem_fn(&Box::serves)) < 3;
}

}  // namespace tandem::etcd
