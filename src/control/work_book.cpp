#include "control/work_book.hpp"

#include <boost/core/type_name.hpp>
#include <boost/json.hpp>
#include <filesystem>
#include <set>

#include "cluster/health.hpp"
#include "control/figures_json.hpp"
#include "control/room_json.hpp"
#include "replication/frames.hpp"

namespace tandem {
namespace {

constexpr std::size_t kinds_of_frame = std::variant_size_v<peer::Any>;
static_assert(kinds_of_frame <= std::tuple_size_v<decltype(work::Counts::sent)>);

// "tandem::peer::ChannelProbe" gives "channel_probe".
std::string snake_name_of(std::string_view type) {
    std::string name;
    for (const char letter : type.substr(type.rfind(':') + 1)) {
        if (std::isupper(letter) != 0 && !name.empty()) name += '_';
        name += static_cast<char>(std::tolower(letter));
    }
    return name;
}

const std::vector<std::string>& frame_names() {
    static const auto names = []<class... Frames>(std::variant<Frames...>* /*family*/) {
        return std::vector{snake_name_of(boost::core::type_name<Frames>())...};
    }(static_cast<peer::Any*>(nullptr));
    return names;
}

std::string_view kind_of_thread(pid_t thread) {
    std::string name;
    std::getline(std::ifstream("/proc/" + std::to_string(thread) + "/comm"), name);
    if (name == "lane") return "lanes";
    if (name == "gateway") return "gateways";
    if (name == "tandem-node") return "nodes";
    if (name == "journal") return "journal";
    const bool is_storage = name == "journal-reader" || name == "snapshots" || name == "scrubber";
    return is_storage ? "storage" : "other";
}

template <class Kind>
void for_each_kind(const auto& visit) {
    boost::mp11::mp_for_each<boost::describe::describe_enumerators<Kind>>(
        [&](auto kind) { visit(kind.name, kind.value); });
}

template <class Kind>
boost::json::object counts_json(const work::By<Kind>& counts, std::uint64_t unit = 1) {
    boost::json::object named;
    for_each_kind<Kind>([&](const char* name, Kind kind) { named[name] = counts[kind] / unit; });
    return named;
}

work::OfLane sum_of(const std::vector<work::OfLane>& lanes) {
    work::OfLane sum;
    for (const work::OfLane& lane : lanes) {
        for (std::size_t tag = 0; tag < kinds_of_frame; ++tag) {
            sum.counts.sent.at(tag).frames += lane.counts.sent.at(tag).frames;
            sum.counts.sent.at(tag).bytes += lane.counts.sent.at(tag).bytes;
        }
        sum.counts.loads += lane.counts.loads;
        sum.counts.mends += lane.counts.mends;
        sum.counts.successions += lane.counts.successions;
        sum.counts.inputs += lane.counts.inputs;
        sum.letters += lane.letters;
        sum.copies += lane.copies;
        sum.packets += lane.packets;
        sum.packet_bytes += lane.packet_bytes;
        sum.node_us += lane.node_us;
    }
    return sum;
}

}  // namespace

void WorkBook::report(LaneId lane, const work::OfLane& work) {
    const std::lock_guard lock(mutex_);
    lanes_.at(lane) = work;
}

void WorkBook::report(LaneId lane, const Room& room, const Moves& moves) {
    const std::lock_guard lock(mutex_);
    rooms_.at(lane) = room;
    moves_.at(lane) = moves;
}

void WorkBook::report_gateway(LaneId lane, const work::Waits& waits) {
    const std::lock_guard lock(mutex_);
    gateways_.at(lane) = waits;
}

// A box that is taken down learns of it before it is let in again, since it has to ask for that.
void WorkBook::on_map(MapPtr map) {
    const std::lock_guard lock(mutex_);
    const MapPtr before = std::exchange(map_, std::move(map));
    if (!before || self_ >= std::min(before->boxes.size(), map_->boxes.size())) return;
    const Box& box = map_->boxes[self_];
    if (before->boxes[self_].serves() && box.state == BoxState::down) ++take_downs_[box.fault];
}

void WorkBook::read_threads(const std::vector<pid_t>& others) {
    std::set<pid_t> threads(others.begin(), others.end());
    std::error_code ended;
    for (std::filesystem::directory_iterator task("/proc/self/task", ended), end; task != end; task.increment(ended))
        threads.insert(std::stoi(task->path().filename()));
    std::vector<std::tuple<pid_t, std::string_view, os::ThreadTimes>> readings;
    for (const pid_t thread : threads) {
        if (const auto times = os::times_of_thread(thread))
            readings.emplace_back(thread, kind_of_thread(thread), *times);
    }
    const std::lock_guard lock(mutex_);
    auto before = std::exchange(last_times_, {});
    for (const auto& [thread, kind, times] : readings) {
        const os::ThreadTimes last = times.ran >= before[thread].ran ? before[thread] : os::ThreadTimes{};  // Reused.
        times_by_kind_[kind].ran += times.ran - last.ran;
        times_by_kind_[kind].waited_for_a_core += times.waited_for_a_core - last.waited_for_a_core;
        last_times_[thread] = times;
    }
}

boost::json::object WorkBook::waits_json(Instant now) const {
    work::Waits all{now};
    for (const work::OfLane& lane : lanes_) {
        all.oldest += lane.waits.oldest;
        // A lane that is stuck cannot say so.
        if (lane.waits.at != Instant{}) all.note(work::Queue::lane, lane.waits.at + 2 * work::Waits::interval);
    }
    for (const work::Waits& gateway : gateways_) all.oldest += gateway.oldest;
    boost::json::object waits;
    for_each_kind<work::Queue>([&](const char* name, work::Queue queue) {
        const work::Oldest& oldest = all.oldest[queue];
        boost::json::object wait{{"oldest_ms", whole_ms(oldest.age)}};
        if (oldest.shard) wait["shard"] = *oldest.shard;
        if (map_ && oldest.awaited && *oldest.awaited < map_->boxes.size())
            wait["awaits"] = map_->boxes[*oldest.awaited].name;
        if (oldest.long_waits != 0) wait["long_waits"] = oldest.long_waits;
        waits[name] = std::move(wait);
    });
    return waits;
}

boost::json::object WorkBook::json(Instant now) const {
    constexpr std::uint64_t us_in_ms = 1000;
    const std::lock_guard lock(mutex_);
    const work::OfLane sum = sum_of(lanes_);
    boost::json::object frames;
    boost::json::object bytes;
    for (std::size_t tag = 0; tag < kinds_of_frame; ++tag) {
        const work::Counts::Sent& sent = sum.counts.sent.at(tag);
        if (sent.frames == 0) continue;
        frames[frame_names()[tag]] = sent.frames;
        bytes[frame_names()[tag]] = sent.bytes;
    }
    boost::json::object ran;
    boost::json::object waited;
    for (const auto& [kind, times] : times_by_kind_) {
        ran[kind] = whole_ms(std::chrono::floor<Duration>(times.ran));
        waited[kind] = whole_ms(std::chrono::floor<Duration>(times.waited_for_a_core));
    }
    boost::json::object take_downs;
    for (const auto& [fault, count] : take_downs_) take_downs[word_for(fault)] = count;
    std::uint64_t came_back = 0;
    work::By<Hindrance> kept;
    for (const Moves& lane : moves_) {
        came_back += lane.came_back;
        kept += lane.kept;
    }
    return {{"uptime_ms", whole_ms(now - started_)},
            {"inputs", sum.counts.inputs},
            {"letters", sum.letters},
            {"thread_ms", std::move(ran)},
            {"core_wait_ms", std::move(waited)},
            {"node_ms", counts_json(sum.node_us, us_in_ms)},
            {"sent_packets", sum.packets},
            {"sent_bytes", sum.packet_bytes},
            {"frames", std::move(frames)},
            {"frame_bytes", std::move(bytes)},
            {"copies", counts_json(sum.copies)},
            {"loads", counts_json(sum.counts.loads)},
            {"mends", sum.counts.mends},
            {"successions", counts_json(sum.counts.successions)},
            {"room", room_json(rooms_)},
            {"relieved_of", moves_json(moves_)},
            {"came_back", came_back},
            {"kept_for", counts_json(kept)},
            {"take_downs", std::move(take_downs)},
            {"waits", waits_json(now)}};
}

}  // namespace tandem
