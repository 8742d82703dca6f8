#include "cluster/agent.hpp"

#include <boost/container/flat_set.hpp>

#include "base/multiples.hpp"
#include "cluster/cluster_clock.hpp"
#include "cluster/coordinator/coordinator.hpp"
#include "cluster/coordinator/requester.hpp"
#include "cluster/liveness/detector.hpp"
#include "cluster/liveness/reporter.hpp"
#include "cluster/liveness/roster.hpp"
#include "cluster/map/map_codec.hpp"
#include "cluster/map/map_holder.hpp"
#include "cluster/map/offered_protocol.hpp"

namespace tandem {
namespace {

// Up to this many boxes get a new map straight from its proposer. Beyond that it spreads between neighbours.
constexpr std::size_t direct_pushes = 32;
constexpr std::chrono::seconds longest_journal_stall{3};
constexpr std::chrono::seconds wait_for_clocks{2};
constexpr std::chrono::hours latest_credible_clock{24 * 365 * 1000};

}  // namespace

class Agent::Parts {
public:
    Parts(const AgentConfig& config, AgentShell& shell, Instant now)
        : config_(config),
          shell_(shell),
          post_(config.self, shell),
          roster_(config.self, config.known_boxes, config.tuning.out_of_touch),
          detector_(config.tuning),
          maps_(config, post_, shell),
          spread_(config.tuning, roster_),
          reporter_(config, roster_, post_),
          requester_(config, maps_, spread_, post_, shell),
          coordinator_(config, roster_, post_, shell, now),
          started_(now),
          next_beat_(now),
          wake_(now),
          scout_(config.self) {}

    void on_frames(BoxId from, ByteView frames, Instant now) {
        if (from >= roster_.size()) return on_newcomer(from, frames, now);
        notice_own_stall(now);
        wire::for_each_frame<agent_frame::Any>(frames, [&](const auto& frame) { on(from, frame, now); });
    }

    bool on_stored_map(ByteView bytes, Instant now) {
        MapPtr map = decode_map(bytes);
        if (!map) return false;
        if (!take_map(std::move(map), bytes, now)) return true;
        for (const BoxId box : is_small() ? roster_.boxes() : neighbours()) {
            if (box != config_.self && roster_.hears_of(box, now)) maps_.push_to(box);
        }
        return true;
    }

    Instant tick(Instant now, WallTime wall) {
        notice_own_stall(now);
        wall_offset_ = wall.time_since_epoch() - now.time_since_epoch();
        clock_.take_reading(config_.self, wall, now, now);
        if (now >= next_beat_) beat(now);
        wake_ = next_beat_;
        spread_.tick(now);
        if (maps_.newest()) coordinators_ = coordinators_of(*maps_.newest(), roster_, now);
        requester_.tick(coordinators_, neighbours(), now);
        if (!maps_.newest()) return wake_;
        do {
            report(now);
            on_frames(config_.self, post_.take_own().view(), now);
            wake_ = std::min(wake_, coordinator_.tick(*maps_.newest(), coordinators_, now, clock_.time(now)));
        } while (post_.has_own());
        return wake_;
    }

    // A box that is down may route by an old map, or be unable to reach some primaries.
    [[nodiscard]] bool may_serve(Instant now) const {
        const Box* own = own_entry();
        if (own == nullptr || own->incarnation != config_.incarnation) return false;
        return own->takes_clients() && roster_.in_touch(now) && now < spread_.current_until() &&
               map_stall(now) < longest_journal_stall && !reporter_.stands_aside();
    }

private:
    friend class Agent;

    [[nodiscard]] const std::vector<BoxId>& neighbours() const { return roster_.neighbours(config_.self); }
    [[nodiscard]] bool is_neighbour(BoxId box) const { return std::ranges::count(neighbours(), box) > 0; }
    [[nodiscard]] bool is_small() const { return roster_.boxes().size() <= direct_pushes; }
    [[nodiscard]] const Box* own_entry() const {
        const MapPtr& map = maps_.newest();
        return map && config_.self < map->boxes.size() ? &map->boxes[config_.self] : nullptr;
    }
    [[nodiscard]] bool is_down_for(BoxFault fault) const {
        const Box* own = own_entry();
        return own != nullptr && own->state == BoxState::down && own->fault == fault;
    }
    // With no shards it has no stalls either, so it must try every link to show that the trouble is over.
    [[nodiscard]] bool must_probe() const { return is_down_for(BoxFault::unreachable); }
    // A box that loses packets is as often taken for silent.
    [[nodiscard]] bool has_links_on_trial() const {
        return must_probe() || (is_down_for(BoxFault::silent) && own_entry()->strikes > 1);
    }

    // For how long the lanes have waited for a map. Fetching and describing a module may well take a few seconds.
    [[nodiscard]] Duration map_stall(Instant now) const {
        const Duration for_module = now - lacks_module_since_.value_or(now);
        return std::max(maps_.journal_stall(now), for_module < longest_journal_stall ? Duration{} : for_module);
    }

    // It does not wait for ever, since a box whose neighbours are all gone may be needed all the more.
    [[nodiscard]] bool knows_the_time(Instant now) const {
        return clock_.has_median() || roster_.boxes().size() < copies_per_shard || now - started_ > wait_for_clocks;
    }

    // A box that was added while this one was away may be the only kind left to bring it the map.
    void on_newcomer(BoxId from, ByteView frames, Instant now) {
        wire::for_each_frame<agent_frame::Any>(
            frames, wire::Overloaded{[&](const agent_frame::Heartbeat& heartbeat) {
                                         maps_.on_version_seen(from, heartbeat.map_version, now);
                                     },
                                     [&](const agent_frame::PushMap& push) { on(from, push, now); },
                                     [](const auto& /*other*/) {}});
    }

    void notice_own_stall(Instant now) {
        const Duration late = now - wake_;
        if (late < config_.tuning.heartbeat / 2) return;
        wake_ = now;
        detector_.excuse(late, now);
        reporter_.excuse(late, now);
        if (late >= config_.tuning.silence) coordinator_.on_own_stall(now);
    }

    void beat(Instant now) {
        // On whole multiples, so that the boxes of one machine wake together.
        next_beat_ = next_multiple(now, config_.tuning.heartbeat);
        if (is_down_for(BoxFault::stuck_disk)) maps_.try_disk(now);
        const agent_frame::News news = roster_.digest(now);
        for (const BoxId box : must_probe() ? roster_.boxes() : neighbours()) send_heartbeat(box, news, true, now);
        for (const BoxId box : requester_.awaited()) {
            if (!is_neighbour(box) && std::ranges::binary_search(roster_.boxes(), box))
                send_heartbeat(box, news, true, now);
        }
        const auto answering =
            std::ranges::count_if(neighbours(), [&](BoxId box) { return detector_.answers(box, now); });
        if (std::cmp_less_equal(2 * answering, neighbours().size())) scout(news, now);
    }

    // With most of its neighbours gone, a box looks for the rest of the cluster through any box that answers.
    void scout(const agent_frame::News& news, Instant now) {
        const std::vector<BoxId>& boxes = roster_.boxes();
        if (boxes.empty()) return;
        const BoxId current = boxes[scout_ % boxes.size()];
        if (!is_neighbour(current)) send_heartbeat(current, news, true, now);
        if (is_neighbour(current) || !detector_.answers(current, now)) ++scout_;
    }

    void send_heartbeat(BoxId to, agent_frame::News news, bool wants_answer, Instant now) {
        if (to == config_.self) return;
        if (asking_for_ages_.erase(to) > 0) news.ages = roster_.ages(now);
        // Or a box that loses only large packets would pass its trial. Only a few links need to show that.
        if (has_links_on_trial() && is_neighbour(to)) Roster::pad(news);
        post_.send(to, agent_frame::Heartbeat{.sent = now,
                                              .echo = detector_.echo_for(to, now),
                                              .wants_answer = wants_answer,
                                              .wall = WallTime(now.time_since_epoch() + wall_offset_),
                                              .map_version = maps_.version(),
                                              .journaled_version = maps_.journaled_version(),
                                              .news = std::move(news)});
    }

    void report(Instant now) {
        const Box* own = own_entry();
        if (own == nullptr) return;
        const bool is_admitted = own->serves() && own->incarnation == config_.incarnation;
        agent_frame::Report seen{.recorded = own->incarnation,
                                 .in_touch = roster_.in_touch(now),
                                 .ready = knows_the_time(now) && (is_admitted || !lacks_module_since_) &&
                                          (!must_probe() || reaches_all(now)),
                                 .fails_trial = fails_trial(now),
                                 .disk_stall = map_stall(now)};
        seen.equipment = as_offered_to(*maps_.newest(), config_.equipment);
        for (const BoxId box : neighbours()) {
            const Instant deadline = detector_.deadline(box, now);
            // A box on trial names all that keep it out, even one that it has never heard.
            if (deadline <= now || (must_probe() && misses(box, now))) {
                seen.accused.push_back(box);
            } else {
                wake_ = std::min(wake_, deadline);
            }
        }
        wake_ = std::min(wake_, reporter_.tick(std::move(seen), coordinators_, now));
    }

    bool fails_trial(Instant now) {
        if (is_down_for(BoxFault::stuck_disk)) return maps_.write_time(now) > config_.tuning.stall / 2;
        if (!has_links_on_trial()) return false;
        std::size_t heard = 0;
        std::size_t late = 0;
        for (const BoxId box : neighbours()) {
            if (!roster_.hears_of(box, now)) continue;
            ++heard;
            if (detector_.is_late(box, now)) ++late;
        }
        return late > (heard > 2 ? 1U : 0U);  // One may be the fault of its other end.
    }

    bool misses(BoxId box, Instant now) {
        return box != config_.self && maps_.newest()->boxes[box].serves() && roster_.hears_of(box, now) &&
               !detector_.answers(box, now);
    }

    bool reaches_all(Instant now) {
        return std::ranges::none_of(roster_.boxes(), [&](BoxId box) { return misses(box, now); });
    }

    bool take_map(MapPtr map, ByteView bytes, Instant now) {
        const MapPtr before = maps_.newest();
        if (!maps_.offer(std::move(map), bytes, now)) return false;
        const Map& newest = *maps_.newest();
        const std::vector<BoxId> watched = neighbours();
        if (roster_.follow(newest)) {
            for (const BoxId box : watched) {
                if (!is_neighbour(box)) clock_.forget(box);
            }
            for (const BoxId box : neighbours()) {
                if (std::ranges::count(watched, box) == 0) detector_.start_watching(box);
            }
        }
        spread_.on_new_map(maps_.newest(), now);
        coordinator_.on_new_map(before.get(), newest, now);
        requester_.on_new_map(before.get(), newest);
        if (!is_small()) next_beat_ = now;
        return true;
    }

    void on(BoxId from, const agent_frame::Heartbeat& heartbeat, Instant now) {
        if (is_neighbour(from)) detector_.learn_from_gap(from, now);
        const std::optional<Instant> written = detector_.on_heartbeat(from, heartbeat, now);
        if (written) roster_.merge(from, heartbeat.news, *written);
        if (heartbeat.news.wants_ages) asking_for_ages_.insert(from);
        maps_.on_version_seen(from, heartbeat.map_version, now);
        spread_.on_heartbeat(from, heartbeat.map_version, written);
        maps_.on_journaled_at(from, heartbeat.journaled_version);
        if (is_neighbour(from)) {
            const bool credible = heartbeat.wall > WallTime{} && heartbeat.wall < WallTime(latest_credible_clock);
            const Instant sent = std::clamp(heartbeat.sent, Instant{}, Instant(latest_credible_clock));
            if (credible) clock_.take_reading(from, heartbeat.wall, sent, now);
        } else if (heartbeat.wants_answer) {
            send_heartbeat(from, roster_.digest(now), false, now);
        }
    }
    void on(BoxId from, const agent_frame::Report& report, Instant now) { coordinator_.on_report(from, report, now); }
    void on(BoxId from, const BoxUsage& usage, Instant /*now*/) { coordinator_.on_usage(from, usage); }
    void on(BoxId /*from*/, const agent_frame::StuckShards& stuck, Instant now) {
        coordinator_.on_stuck_shards(stuck.shards, now);
    }
    void on(BoxId from, agent_frame::RollCall /*call*/, Instant /*now*/) {
        if (own_entry() != nullptr) reporter_.on_roll_call(from);
    }
    // A host that has yet to be admitted leads nothing, whatever its predecessor did. One that stands aside
    // wants its shards taken over, and its resignations may not get through.
    void on(BoxId from, const agent_frame::Ping& ping, Instant /*now*/) {
        const Box* own = own_entry();
        if (own != nullptr && own->incarnation == config_.incarnation && !reporter_.stands_aside())
            post_.send(from, agent_frame::Pong{ping.stamp});
    }
    void on(BoxId from, const agent_frame::Pong& pong, Instant now) {
        if (pong.stamp <= now) shell_.on_pong(from, pong.stamp);
    }
    void on(BoxId from, const agent_frame::FetchMap& fetch, Instant /*now*/) {
        if (maps_.version() > fetch.newer_than) maps_.push_to(from);
    }
    void on(BoxId /*from*/, const agent_frame::PushMap& push, Instant now) {
        if (push.version <= maps_.version()) return;
        if (MapPtr map = decode_map(push.bytes)) take_map(std::move(map), push.bytes, now);
    }
    void on(BoxId from, const agent_frame::RequestChange& request, Instant now) {
        coordinator_.on_request(from, request, now);
    }
    void on(BoxId /*from*/, const agent_frame::RefuseChange& refusal, Instant /*now*/) {
        requester_.on_refusal(refusal);
    }

    AgentConfig config_;
    AgentShell& shell_;
    Post post_;
    Roster roster_;
    Detector detector_;
    ClusterClock clock_;
    MapHolder maps_;
    MapSpread spread_;
    Reporter reporter_;
    Requester requester_;
    Coordinator coordinator_;
    std::vector<BoxId> coordinators_;
    boost::container::flat_set<BoxId> asking_for_ages_;
    Duration wall_offset_{};
    Instant started_;
    Instant next_beat_;
    Instant wake_;  // When the shell was asked to call again. A much later call shows that this box was stalled.
    std::size_t scout_;
    bool lacked_room_ = false;
    std::optional<Instant> lacks_module_since_;
};

Agent::Agent(const AgentConfig& config, AgentShell& shell, Instant now)
    : parts_(std::make_unique<Parts>(config, shell, now)) {}

Agent::~Agent() = default;

void Agent::on_frame(BoxId from, ByteView frame, Instant now) {
    parts_->on_frames(from, frame, now);
}

void Agent::on_link_broke(BoxId box, Instant now) {
    parts_->detector_.on_link_broke(box);
    parts_->coordinator_.on_link_broke(box, now);
}

void Agent::on_lane_report(LaneId lane, LaneReport report, Instant now) {
    parts_->reporter_.on_lane_report(lane, std::move(report), now);
}

void Agent::on_usage(const BoxUsage& usage) {
    if (!newest()) return;
    // A shard may need a joiner with room in the moment of a death.
    if (!std::exchange(parts_->lacked_room_, usage.lacks_room) && !usage.lacks_room) return;
    for (const BoxId box : parts_->coordinators_) parts_->post_.send(box, usage);
}

void Agent::on_modules(bool has_enough, Instant now) {
    std::optional<Instant>& since = parts_->lacks_module_since_;
    since = has_enough ? std::nullopt : std::optional(since.value_or(now));
}

bool Agent::on_map(ByteView bytes, Instant now) {
    return parts_->on_stored_map(bytes, now);
}

void Agent::on_journaled(Instant now) {
    parts_->maps_.on_journaled(now);
}

std::uint64_t Agent::request(const change::Any& change, Instant now, ChangeTerms terms) {
    return parts_->requester_.request(change, now, std::move(terms));
}

void Agent::ping(BoxId box, Instant stamp) {
    parts_->post_.send(box, agent_frame::Ping{stamp});
}

void Agent::fence(std::uint32_t founding) {
    parts_->maps_.fence(founding);
}

Instant Agent::tick(Instant now, WallTime wall) {
    return parts_->tick(now, wall);
}

const MapPtr& Agent::newest() const {
    return parts_->maps_.newest();
}

bool Agent::is_saved(std::uint64_t version) const {
    return parts_->maps_.is_saved(version, parts_->neighbours());
}

Duration Agent::clock_stepped() const {
    return parts_->clock_.stepped();
}

Duration Agent::clock_offset() const {
    return parts_->clock_.offset();
}

bool Agent::may_serve(Instant now) const {
    return parts_->may_serve(now);
}

Instant Agent::current_until() const {
    return parts_->spread_.current_until();
}

bool Agent::in_touch(Instant now) const {
    return parts_->roster_.in_touch(now);
}

bool Agent::hears_of(BoxId box, Instant now) const {
    return parts_->roster_.hears_of(box, now);
}

std::optional<BoxId> Agent::coordinator() const {
    if (parts_->coordinators_.empty()) return std::nullopt;
    return parts_->coordinators_.front();
}

}  // namespace tandem
