// Usage: extract_logs DATA CLUSTER
// For record_logs.py: takes each shard's whole log from a box's data folder, adds an epilogue, and saves it with its
// transcript. It prints the kinds of event and request that no log has, by their places in the variants.
#include <fmt/ranges.h>

#include <set>

#include "base/os/file.hpp"
#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "recorded_logs/frame_shapes.hpp"
#include "recorded_logs/transcript.hpp"
#include "replication/repair/chain.hpp"
#include "runtime/deploy/module_folder.hpp"
#include "runtime/limits.hpp"

namespace tandem::recorded {
namespace {

using namespace std::chrono_literals;

// Goes on as the shard's primary, with what a short run cannot bring about. The other shards are silent meanwhile.
class Epilogue {
public:
    Epilogue(Transcriber& shard, std::string& log) : shard_(shard), log_(log), story_(log) {}

    void play() {
        add(event::Divergence{"player/21", "as recorded"});
        add(event::FullDisks{true});
        repeat_requests();
        add(event::Tick{shard_.agenda()}, 1s);
        add(event::FullDisks{false});
        add(event::ClockStep{1h}, 1h);
        add(event::Forked{});
        add(event::Parted{7, shard_.last().time});
        // Each wait outlasts something that is kept for repeats.
        for (const Duration wait : std::vector<Duration>{0s, 1min, 15min, 25h}) {
            const WallTime until = shard_.last().time + wait;
            while (shard_.last().time < until) add(event::Tick{shard_.agenda()}, runtime::limits::sweep_interval);
            repeat_requests();
        }
        // In a cluster, an erasure would purge the journal.
        for (int player = 6; player < 30; ++player) {
            Buffer erase;
            wire::put_frame<request::Any>(erase, request::Erase{fmt::format("player/{}", player), ProducerId(player)});
            add(event::Request{.payload = erase.view()});
        }
    }

private:
    void repeat_requests() {
        for_each_event(story_, [&](const event::Any& event) {
            if (const auto* request = std::get_if<event::Request>(&event)) add(*request);
        });
    }

    template <class Event>
    void add(const Event& event, Duration after = 1ms) {
        Buffer events;
        wire::put_frame<event::Any>(events, event);
        const Entry& last = shard_.last();
        const Term term = last.position.term;
        const Entry entry{last.shard, {term, last.position.index + 1}, term, last.time + after, events.view()};
        log_ += wire::encode(entry);
        shard_.run(entry);
    }

    Transcriber& shard_;
    std::string& log_;
    std::string story_;
};

template <class Family>
std::set<std::size_t> every_kind() {
    std::set<std::size_t> kinds;
    while (kinds.size() < std::variant_size_v<Family>) kinds.insert(kinds.size());
    return kinds;
}

void extract(const std::filesystem::path& data, const std::filesystem::path& cluster) {
    const MapPtr map = decode_map(read_journaled_map(data));
    const Start start{map->first_shard_count(), parse_module_hash(map->modules.first)};
    std::filesystem::create_directories(cluster);
    os::replace_file(cluster / "start", wire::encode(start));
    os::replace_file(cluster.parent_path() / "frames", list_frame_shapes());
    auto missing_events = every_kind<event::Any>();
    auto missing_requests = every_kind<request::Any>();
    for (ShardId shard = 0; shard < map->shard_count(); ++shard) {
        Holdings journal;
        journal.entries = storage::read_past(data, shard, map->lane_of(shard)).entries;
        std::string log;
        for (const Chain chain = longest_chain({&journal, 1}); const ByteView entry : chain.entries) log += entry;
        if (log.empty()) throw std::runtime_error("the journal no longer has the start of a log");
        Transcriber transcriber(cluster, shard, log);
        const auto logged = static_cast<std::uint64_t>(transcriber.last().position.index);
        Epilogue(transcriber, log).play();
        os::replace_file(cluster / fmt::format("{}.log", shard), log);
        os::replace_file(cluster / fmt::format("{}.transcript", shard), transcriber.transcript());
        fmt::print("shard {}: {} entries, and {} lines with the epilogue\n", shard, logged,
                   std::ranges::count(transcriber.transcript(), '\n'));
        for_each_event(log, [&](const event::Any& event) {
            missing_events.erase(event.index());
            const auto* const request = std::get_if<event::Request>(&event);
            if (request != nullptr) missing_requests.erase(wire::Reader(request->payload).varint());
        });
    }
    fmt::print("no log has the events {} or the requests {}\n", missing_events, missing_requests);
}

}  // namespace
}  // namespace tandem::recorded

int main(int count, char** words) try {
    if (count != 3) throw std::runtime_error("usage: extract_logs DATA CLUSTER");
    tandem::recorded::extract(words[1], words[2]);
} catch (const std::exception& error) {
    std::puts(error.what());
    return 1;
}
