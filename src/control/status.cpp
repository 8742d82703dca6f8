#include "control/status.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <set>

#include "base/box_ids.hpp"
#include "cluster/health.hpp"
#include "cluster/lost_shard_alert.hpp"
#include "cluster/map/offered_protocol.hpp"
#include "control/backlog_json.hpp"
#include "control/figures_json.hpp"
#include "control/history/milestone_json.hpp"
#include "control/service_status.hpp"
#include "control/shard_loads.hpp"
#include "control/site_advice.hpp"
#include "io/config/founding_mark.hpp"

namespace tandem {
namespace {

namespace json = boost::json;

constexpr std::size_t most_listed_shards = 100;
constexpr std::size_t most_listed_milestones = 200;
// A shard that answers nothing for this long has stopped, whatever the cause. A usual failover is shorter.
constexpr Duration stopped_after = std::chrono::seconds(3);

constexpr std::array census_counts{std::pair{"processes", &TypeCensus::processes},
                                   std::pair{"parked", &TypeCensus::parked}, std::pair{"inputs", &TypeCensus::inputs},
                                   std::pair{"messages", &TypeCensus::messages},
                                   std::pair{"records", &TypeCensus::records}};

json::value text_or_null(const std::string& text) {
    return text.empty() ? json::value() : json::value(text);
}

struct RestoreWords {
    std::string word;
    std::string advice;
};

RestoreWords words_for(from_node::Census::Restore restore) {
    if (restore == from_node::Census::Restore::none) return {};
    if (restore == from_node::Census::Restore::held)
        return {"held", "This cluster has been restored. Nothing runs, and inputs get 503, until `tandem release`."};
    return {"unfinished", "A restore is under way, so nothing runs. If it has broken off, run `tandem restore` again."};
}

json::array timeline_json(std::span<const Milestone> timeline) {
    json::array listed;
    for (const Milestone& milestone : timeline.last(std::min(timeline.size(), most_listed_milestones))) {
        listed.push_back(to_json(milestone));
    }
    return listed;
}

class Report {
public:
    Report(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures, const CensusBook& census)
        : view_(view), map_(*view.map), figures_(figures), census_(census), mapped_(health_of(map_)) {
        for (const BoxId box : box_ids(map_.boxes.size())) {
            if (map_.boxes[box].counts_in_foundings() && !is_heard(box)) unheard_.push_back(box);
            if (map_.boxes[box].serves() && !is_as_mapped(box)) doubted_.push_back(box);
            // A seat on a box that needs none must not hide that another box lacks its own.
            const auto is_its_seat = [&](const etcd::Seat& seat) { return seat.box == box && is_filled(seat); };
            const bool counts = can_be_seated(box) || std::ranges::any_of(view.roster.seats, is_its_seat);
            if (counts && !map_.site_etcd && seats_wanted_ < etcd::most_seats) ++seats_wanted_;
        }
        for (const etcd::Seat& seat : view.roster.seats) {
            seats_filled_ += is_filled(seat) ? 1 : 0;
        }
        for (const auto& [box, of_box] : figures) add_box(box, of_box);
        for (const auto& [box, text] : view.exposures) alerts_.push_back({{"box", name(box)}, {"text", text}});
        if (!view.in_touch) longest_wait_ = std::max(longest_wait_, figures.at(view.self).refusing_for);
        find_shards_without_room();
        Map heard = map_without(doubted_);
        health_ = health_of(heard);
        set_unknown_shards_apart();
        if (!full_.empty()) count_full_disks_as_lost(std::move(heard));
    }

    [[nodiscard]] json::object whole() const {
        return {{"healthy", is_current() && health_.healthy && has_all_seats()},
                {"answered_by", name(view_.self)},
                {"keys", view_.keys},
                {"trust", view_.trust},
                {"now_ms", whole_ms(view_.now.time_since_epoch())},
                {"in_touch", view_.in_touch},
                {"map_version", view_.founded ? map_.version : 0},
                {"coordinator", view_.coordinator ? name(*view_.coordinator) : json::value()},
                {"history", map_.history},
                {"protocol", map_.protocol},
                {"module", text_or_null(map_.modules.current)},
                {"deploying", text_or_null(map_.modules.deploying)},
                {"restore", text_or_null(restore_.word)},
                {"can_lose", can_lose()},
                {"can_lose_zone", can_lose_zone()},
                {"longest_wait_ms", whole_ms(longest_wait_)},
                {"replay_since_ms", replay_since_ms_},
                {"latest_erasure", latest_erasure()},
                {"failovers", map_.failovers},
                {"takeovers", map_.takeovers},
                {"processes", total(&TypeCensus::processes)},
                {"parked", total(&TypeCensus::parked)},
                {"ended_names_bytes", census_.ended_names_bytes()},
                {"backup", backup()},
                {"advice", json::value_from(advice())},
                {"alerts", alerts_},
                {"shards", shards()},
                {"etcd", etcd()},
                {"consumers", backlogs_json(census_.backlogs(), view_.now)},
                {"services", services_json(map_, census_.services())},
                {"types", types()},
                {"types_complete", census_.shards_heard() >= map_.shards.size()},
                {"boxes", boxes()}};
    }

private:
    [[nodiscard]] ErasureNumber latest_erasure() const {
        return map_.erasures.empty() ? 0 : std::ranges::max(map_.erasures, {}, &Erasure::number).number;
    }

    void add_box(BoxId box, const BoxFigures& figures) {
        longest_wait_ = std::max(longest_wait_, figures.oldest_request);
        replay_since_ms_ = std::max(replay_since_ms_, replay_since_ms(figures));
        for (const auto& [shard, length] : figures.unanswered) {
            longest_wait_ = std::max(longest_wait_, length);
            if (length >= stopped_after && shard < map_.shards.size()) unanswered_.insert(shard);
        }
        for (const LaneFigures& lane : figures.lanes) {
            longest_wait_ = std::max(longest_wait_, lane.longest_commit);
            if (lane.has_full_disk() && box < map_.boxes.size() && map_.boxes[box].serves()) full_.insert(box);
            for (const std::string& alert : lane.alerts) {
                if (map_.lost.empty() && alert.ends_with(lost_shard_alert)) continue;
                alerts_.push_back({{"box", name(box)}, {"text", alert}});
            }
        }
    }

    // The map changes only while most boxes run, so it is at its most wrong when the cluster is at its worst.
    [[nodiscard]] Map map_without(const std::vector<BoxId>& missing) const {
        Map heard = map_;
        for (const BoxId box : missing) heard.boxes[box].state = BoxState::down;
        for (ShardId shard = 0; shard < heard.shards.size(); ++shard) {
            // A shard that the map has stopped keeps its plan, which names the boxes that it waits for.
            if (std::ranges::binary_search(mapped_.halted, shard)) continue;
            if (!view_.in_touch || unanswered_.contains(shard) || without_room_.contains(shard))
                heard.shards[shard] = ShardPlan();
        }
        return heard;
    }

    // A box that is out of touch knows nothing of the shards, and one that is only late with its figures may serve.
    void set_unknown_shards_apart() {
        std::vector<BoxId> missing = doubted_;
        std::erase_if(missing, [&](BoxId box) { return is_heard(box) && !figures_.contains(box); });
        if (view_.in_touch && missing == doubted_) return;
        if (!view_.founded && !view_.has_run_before) return;
        std::vector<ShardId> halted = view_.in_touch ? health_of(map_without(missing)).halted : health_.halted;
        if (!view_.in_touch)
            std::erase_if(halted, [&](ShardId shard) { return !std::ranges::binary_search(map_.lost, shard); });
        unknown_ = static_cast<std::uint32_t>(health_.halted.size() - halted.size());
        health_.stopped -= unknown_;
        health_.halted = std::move(halted);
    }

    // A shard takes inputs only while three of its members have room.
    void find_shards_without_room() {
        const auto is_full = [&](const Member& member) { return full_.contains(member.box); };
        const auto has_room = [&](const Member& member) { return !is_full(member) && map_.boxes[member.box].serves(); };
        for (ShardId shard = 0; !full_.empty() && shard < map_.shard_count(); ++shard) {
            const Members& members = map_.shards[shard].members();
            if (std::ranges::any_of(members, is_full) &&
                std::cmp_less(std::ranges::count_if(members, has_room), copies_per_shard))
                without_room_.insert(shard);
        }
    }

    void count_full_disks_as_lost(Map heard) {
        for (const BoxId box : full_) heard.boxes[box].state = BoxState::down;
        const Health with_room = health_of(heard);
        health_.spare_boxes = std::min(health_.spare_boxes, with_room.spare_boxes);
        health_.can_lose_zone = health_.can_lose_zone && with_room.can_lose_zone;
    }

    [[nodiscard]] bool is_heard(BoxId box) const {
        return figures_.contains(box) || (box < view_.heard.size() && view_.heard[box]);
    }
    [[nodiscard]] bool is_as_mapped(BoxId box) const {
        const auto answer = figures_.find(box);
        // A box that has died is still heard of for a second.
        if (answer == figures_.end()) return view_.answered_only_ping.contains(box);
        return answer->second.incarnation == map_.boxes[box].incarnation && answer->second.map_version != 0;
    }
    // Its whole zone is down for a cut. This box may reach it while etcd's leader does not, or the other way round.
    [[nodiscard]] bool is_beyond_a_cut(const Box& box) const {
        const auto serves_there = [&](const Box& other) { return other.serves() && other.zone == box.zone; };
        return box.fault == BoxFault::unreachable && std::ranges::none_of(map_.boxes, serves_there);
    }
    // One that is down but answers can hold a seat while it waits to be readmitted, unless its disk is stuck.
    [[nodiscard]] bool can_be_seated(BoxId id) const {
        const Box& box = map_.boxes[id];
        if (box.state != BoxState::down) return box.state == BoxState::up;
        return figures_.contains(id) && box.fault != BoxFault::stuck_disk && !is_beyond_a_cut(box);
    }
    [[nodiscard]] bool is_filled(const etcd::Seat& seat) const {
        if (seat.learner || seat.box >= map_.boxes.size()) return false;
        if (std::ranges::count(view_.roster.unheard, seat.box) > 0) return false;
        const auto answer = figures_.find(seat.box);
        if (answer != figures_.end()) return answer->second.seat == seat.member;
        const Box& box = map_.boxes[seat.box];
        return is_heard(seat.box) && (box.serves() || is_beyond_a_cut(box));
    }
    [[nodiscard]] bool has_quorum() const { return view_.quorum && site_etcd_trouble_.empty(); }
    [[nodiscard]] bool is_current() const { return view_.in_touch && has_quorum() && doubted_.empty(); }
    [[nodiscard]] bool has_all_seats() const {
        return seats_filled_ >= seats_wanted_ && view_.roster.seats.size() <= etcd::most_seats;
    }
    [[nodiscard]] std::size_t seat_quorum() const {
        return static_cast<std::size_t>(std::ranges::count(view_.roster.seats, false, &etcd::Seat::learner)) / 2 + 1;
    }
    [[nodiscard]] bool can_lose_zone() const {
        const auto leaves_a_quorum = [&](const Box& lost) {
            const auto is_left = [&](const etcd::Seat& seat) {
                return is_filled(seat) && map_.boxes[seat.box].zone != lost.zone;
            };
            return std::cmp_greater_equal(std::ranges::count_if(view_.roster.seats, is_left), seat_quorum());
        };
        return is_current() && health_.can_lose_zone &&
               (map_.site_etcd || std::ranges::all_of(map_.boxes, leaves_a_quorum));
    }
    [[nodiscard]] std::size_t can_lose() const {
        const std::size_t quorum = seat_quorum();
        if (is_current() && map_.site_etcd) return health_.spare_boxes;
        if (!is_current() || seats_filled_ < quorum) return 0;
        return std::min<std::size_t>(health_.spare_boxes, seats_filled_ - quorum);
    }
    [[nodiscard]] std::uint64_t total(std::uint64_t TypeCensus::*count) const {
        std::uint64_t sum = 0;
        for (const auto& [name, type] : types_) sum += type.*count;
        return sum;
    }

    [[nodiscard]] json::value backup() const {
        if (!view_.last_backup) return {};
        const auto [taken, every] = *view_.last_backup;
        return json::object{{"age_ms", whole_ms(std::max(view_.now - taken, Duration{}))},
                            {"every_ms", every == Duration{} ? json::value() : json::value(whole_ms(every))}};
    }
    [[nodiscard]] json::value name(BoxId box) const {
        return box < map_.boxes.size() ? json::value(map_.boxes[box].name) : json::value();
    }
    [[nodiscard]] std::vector<std::string> names(const std::vector<BoxId>& boxes) const {
        std::vector<std::string> listed;
        listed.reserve(boxes.size());
        for (const BoxId box : boxes) listed.push_back(map_.boxes[box].name);
        return listed;
    }

    [[nodiscard]] std::string advice_without_quorum() const {
        const char* trouble =
            view_.founded ? "etcd has no quorum, so no box can fail over or return" : "This box has no map yet";
        // Before there is a map, the only alert is that of a box which cannot tell whether the cluster has run.
        if (!view_.founded && !view_.mark && !alerts_.empty()) {
            return "This box has no map. If the cluster is new, do as the alerts say. Otherwise it never starts empty "
                   "by itself, so start every box whose disk is intact.";
        }
        if (!view_.founded && view_.has_run_before) return "This box has no map. " + advice_for_lost_disks(view_.mark);
        if (view_.site_etcd_is_away || !site_etcd_trouble_.empty()) {
            return "The etcd under [etcd] does not answer this box or refuses its writes, so no box can join or "
                   "leave. " +
                   (site_etcd_trouble_.empty() ? "Check it, its keys and its space quota" : site_etcd_trouble_) + ".";
        }
        const auto is_unfit = [](const auto& box) { return !box.second.surroundings.seat_trouble.empty(); };
        if (unheard_.empty() && std::ranges::any_of(figures_, is_unfit)) return fmt::format("{}.", trouble);
        if (unheard_.empty()) return fmt::format("{}. Every box answers, so this should pass in seconds.", trouble);
        return fmt::format("{}. Start or reconnect {}. If they are gone for good, run `tandem recover`.", trouble,
                           fmt::join(names(unheard_), ", "));
    }

    [[nodiscard]] std::vector<std::string> advice() const {
        std::vector<std::string> lines;
        if (view_.self < map_.boxes.size() && map_.boxes[view_.self].state == BoxState::removed) {
            lines = site_advice(view_, figures_);
            lines.insert(lines.begin(), "This box has been removed from the cluster. Stop it, and ask another.");
            return lines;
        }
        if (!view_.in_touch && view_.founded) {
            lines.emplace_back("This box is out of touch with most boxes, so its view may be old. Ask another too.");
        }
        if (!has_quorum() || !view_.founded) {
            lines.push_back(advice_without_quorum());
        } else if (!doubted_.empty()) {
            lines.push_back(fmt::format("Waiting for {} to answer this box and serve, or to be taken out.",
                                        fmt::join(names(doubted_), ", ")));
        } else if (!has_all_seats()) {
            lines.push_back(
                fmt::format("etcd has {} of {} seats and is changing them. If this lasts, check that its "
                            "leader reaches every box, and read etcd.log.",
                            seats_filled_, seats_wanted_));
        }
        if (!restore_.advice.empty()) lines.push_back(restore_.advice);
        std::ranges::move(site_advice(view_, figures_), std::back_inserter(lines));
        if (!loads_.overloaded().empty()) {
            lines.push_back(loads_.advice());
        } else if (!unanswered_.empty()) {
            lines.push_back(
                fmt::format("{} shards have left requests unanswered for up to {} s. If no box is missing, read the "
                            "logs of the boxes that hold them, and look for a slow or failing handler.",
                            unanswered_.size(), longest_wait_ / std::chrono::seconds(1)));
        }
        if (!without_room_.empty()) {
            lines.push_back(
                fmt::format("{} shards take no inputs, because their disks are nearly full. Make room on {}.",
                            without_room_.size(), fmt::join(names({full_.begin(), full_.end()}), ", ")));
        }
        if (view_.founded) lines.insert(lines.end(), mapped_.advice.begin(), mapped_.advice.end());
        for (const BoxId box : box_ids(map_.boxes.size())) {
            if (map_.boxes[box].state != BoxState::drained || figures_.contains(box)) continue;
            lines.push_back(fmt::format(
                "Box {0} is drained and does not answer. Start it, or retire it with `tandem box remove {0}`.",
                map_.boxes[box].name));
        }
        if (const std::uint64_t parked = total(&TypeCensus::parked); parked > 0) {
            lines.push_back(fmt::format("Parked processes: {}. See `tandem ps --parked` and `tandem resume`.", parked));
        }
        for (const auto& [consumer, backlog] : census_.backlogs()) {
            if (backlog.quota_percent < 100) continue;
            lines.push_back(fmt::format(
                "The backlog of consumer {} is full, so its processes are pushed back. Start its reader, raise its "
                "quota_bytes or delete it.",
                consumer));
        }
        std::ranges::move(advice_on_services(map_, census_.services()), std::back_inserter(lines));
        if (const Login* const login = map_.login(); login != nullptr && login->provider.away_since) {
            lines.push_back(fmt::format(
                "The provider of single sign-on does not answer ({}). Its tokens work until they expire, and sessions "
                "go on.",
                login->provider.trouble));
        }
        return lines;
    }

    // An operator may name these to `tandem recover`, so one missed answer is not enough.
    [[nodiscard]] std::vector<BoxId> awaited() const {
        if (!has_quorum() || !view_.in_touch) return unheard_;
        std::vector<BoxId> awaited = health_.awaited;
        std::erase_if(awaited,
                      [&](BoxId box) { return map_.boxes[box].serves() && is_heard(box) && !figures_.contains(box); });
        return awaited;
    }

    [[nodiscard]] json::object shards() const {
        std::array<std::size_t, copies_per_shard + 1> by_copies{};
        for (const ShardPlan& plan : map_.owning_shards())
            ++by_copies.at(std::min(plan.complete_count(), copies_per_shard));
        std::vector<ShardId> stopped = health_.halted;
        stopped.resize(std::min(stopped.size(), most_listed_shards));
        return {{"total", map_.shard_count()},
                {"splitting", std::ranges::count(map_.owning_shards(), Birth::awaited, &ShardPlan::birth)},
                {"safe", health_.safe},
                {"degraded", health_.degraded},
                {"stopped", health_.stopped},
                {"lost", health_.lost},
                {"unknown", unknown_},
                {"unanswered", unanswered_.size()},
                {"overloaded", loads_.overloaded().size()},
                {"busiest", loads_.busiest(most_listed_shards)},
                {"moving", mapped_.moving},
                {"spares", map_.spares},
                {"executing", std::min(map_.executing_per_shard(), map_.members_per_shard())},
                {"without_spare", mapped_.without_spare},
                {"by_complete_copies", json::value_from(by_copies)},
                {"stopped_ids", json::value_from(stopped)},
                {"waiting_for", json::value_from(names(awaited()))}};
    }

    [[nodiscard]] json::object etcd() const {
        json::array voters;
        json::array learners;
        for (const etcd::Seat& seat : view_.roster.seats) {
            // The seat of a box that is gone may stay in etcd's list, in case the box comes back.
            const bool is_down = seat.box < map_.boxes.size() && map_.boxes[seat.box].state == BoxState::down;
            if (seat.learner || !is_down || is_filled(seat))
                (seat.learner ? learners : voters).push_back(name(seat.box));
        }
        return {{"quorum", has_quorum()},
                {"leader", has_quorum() && !map_.site_etcd ? name(view_.roster.steward) : json::value()},
                {"seats", voters},
                {"learners", learners},
                {"wanted", seats_wanted_},
                {"founding", map_.site_etcd ? map_.founding : view_.roster.founding},
                {"term", view_.roster.term}};
    }

    [[nodiscard]] json::array types() const {
        json::array listed;
        for (const auto& [type, census] : types_) {
            json::object item{{"type", type}};
            for (const auto& [name, count] : census_counts) item[name] = census.*count;
            listed.push_back(std::move(item));
        }
        return listed;
    }

    [[nodiscard]] json::array boxes() const {
        json::array listed;
        for (const BoxId id : box_ids(map_.boxes.size())) {
            const Box& box = map_.boxes[id];
            json::object item{{"id", id},
                              {"name", box.name},
                              {"state", word_for(box.state)},
                              {"address", box.address},
                              {"port", box.port},
                              {"zone", text_or_null(box.zone)},
                              {"version", text_or_null(box.equipment.version)},
                              {"protocol", newest_protocol_of(box.equipment)},
                              {"counts", box.counts()},
                              {"set_aside", box.is_set_aside()},
                              {"since_ms", whole_ms(box.since.time_since_epoch())},
                              {"reachable", is_heard(id)},
                              {"primaries", mapped_.boxes[id].primaries},
                              {"backups", mapped_.boxes[id].backups}};
            if (box.state == BoxState::down && box.fault != BoxFault::none) item["fault"] = word_for(box.fault);
            if (const auto load = view_.loads.find(id); load != view_.loads.end()) {
                item["load_percent"] = load->second.percent;
                item["state_budget_bytes"] = load->second.state.budget_bytes;
                item["state_memory_bytes"] = load->second.state.memory_bytes;
                item["state_cold_bytes"] = load->second.state.cold_bytes;
            }
            if (const auto work = view_.work.find(id); work != view_.work.end()) {
                json::error_code malformed;
                if (json::value told = json::parse(work->second, malformed); told.is_object())
                    item["work"] = std::move(told);
            }
            if (const auto answer = figures_.find(id); answer != figures_.end()) {
                item["figures"] = figures_json(answer->second);
                item["nodes"] = nodes_json(answer->second);
            }
            listed.push_back(std::move(item));
        }
        return listed;
    }

    const ClusterView& view_;
    const Map& map_;
    const std::map<BoxId, BoxFigures>& figures_;
    const CensusBook& census_;
    CensusByType types_ = census_.totals();
    RestoreWords restore_ = words_for(census_.restore());
    ShardLoads loads_{view_};
    std::string site_etcd_trouble_ = site_etcd_trouble(view_, figures_);
    Health mapped_;  // By the map alone.
    Health health_;  // By what is heard.
    std::set<ShardId> unanswered_;
    std::set<ShardId> without_room_;
    std::uint32_t unknown_ = 0;
    std::set<BoxId> full_;  // They serve, and their disks are in their reserves.
    Duration longest_wait_{};
    std::int64_t replay_since_ms_ = 0;
    std::vector<BoxId> unheard_;
    std::vector<BoxId> doubted_;  // The map says that they serve, but they are silent, restarted or not ready.
    std::size_t seats_wanted_ = 0;
    std::size_t seats_filled_ = 0;
    json::array alerts_;
};

}  // namespace

std::string status_json(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures, const CensusBook& census,
                        const std::vector<Milestone>& timeline) {
    json::object status = Report(view, figures, census).whole();
    status["timeline"] = timeline_json(timeline);
    return json::serialize(status);
}

}  // namespace tandem
