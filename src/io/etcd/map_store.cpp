#include "io/etcd/map_store.hpp"

#include <spdlog/spdlog.h>

namespace tandem::etcd {

MapStore::MapStore(const BoxConfig& config, const std::filesystem::path& data, SeatsConfig seats,
                   net::Listener& listener, Agent& agent, Wiring wiring)
    : self_(config.self),
      agent_(agent),
      wiring_(std::move(wiring)),
      seats_(std::move(seats), *this),
      tunnel_(config.self, listener, sockets_),
      seat_(config, data, sockets_, tunnel_, seat_callbacks()),
      swapper_([this](BoxId box) { return Client::Dialled{tunnel_.call(box)}; },
               [this](const Blob& map) { on_stored(map); }) {
    if (!config.etcd.urls.empty()) site_etcd_.emplace(config, site_callbacks());
}

void MapStore::start() {
    if (site_etcd_) site_etcd_->start();
}

void MapStore::stop() {
    if (site_etcd_) site_etcd_->stop();
    swapper_.stop();
    seat_.shut_down();
    tunnel_.stop();
}

void MapStore::try_swap(std::uint64_t expected, std::uint64_t version, Blob map) {
    if (!seats_.permit_swap(steady_now())) return;
    if (site_etcd_) return site_etcd_->try_swap(expected, version, std::move(map));
    swapper_.try_swap(expected, version, std::move(map));
}

void MapStore::seek_majority(Instant until, std::function<void(bool)> done) {
    if (!site_etcd_) return done(false);
    site_etcd_->knock(until, [this, done = std::move(done)](bool lives) { wiring_.post([=] { done(lives); }); });
}

Instant MapStore::tick(Instant now) {
    if (site_etcd_) {
        if (followed_ != seats_.newest()) site_etcd_->follow(followed_ = seats_.newest());
        // The coordinator writes there, and so may a box that is out of touch, if it is told to recover.
        const bool may_write = agent_.coordinator() == self_ || !agent_.in_touch(now);
        site_etcd_->answer_knocks(agent_.coordinator() == self_ && agent_.in_touch(now));
        site_etcd_->share_trials_among(may_write ? 1 : seats_.boxes().size());
    }
    return seats_.tick(now);
}

std::string MapStore::trouble(Instant now) const {
    return seats_.site_etcd_is_away(now) ? site_trouble_ : std::string(seats_.trouble(now));
}

void MapStore::start_seat(const SeatStart& start) {
    if (site_etcd_) return site_etcd_->found(start.first_map);
    seat_.start(start);
}

void MapStore::use_roster(const Roster& roster) {
    swapper_.use_roster(roster);
    if (seats_.is_seated()) seat_.meet(roster.seats, seats_.cut_off_seats());
}

void MapStore::note(std::string_view line) {
    spdlog::info("{}", line);
}

LocalSeat::Callbacks MapStore::seat_callbacks() {
    return {.on_status = [this](const SeatStatus& status) { on_status(status); },
            .on_stored = [this](const Blob& map) { on_stored(map); },
            .on_members =
                [this](const std::optional<std::vector<ListedMember>>& members) {
                    wiring_.post([this, members] { seats_.on_members(members, steady_now()); });
                }};
}

SiteEtcd::Callbacks MapStore::site_callbacks() {
    return {.on_reading =
                [this](StoreReading reading) {
                    wiring_.post([this, reading] { seats_.on_reading(reading, steady_now()); });
                },
            .on_stored = [this](const Blob& map) { on_stored(map); },
            .on_founding_ended = [this] { on_status({}); },
            .on_trouble =
                [this](const std::string& trouble) { wiring_.post([this, trouble] { site_trouble_ = trouble; }); }};
}

void MapStore::on_status(const SeatStatus& status) {
    wiring_.post([this, status] { seats_.on_seat_status(status, steady_now()); });
}

void MapStore::on_stored(const Blob& map) {
    wiring_.post([this, map] { on_map(*map); });
}

}  // namespace tandem::etcd
