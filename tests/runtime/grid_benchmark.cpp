// What the nodes of a full-size cluster cost, without its hosts: build/bin/runtime_benchmark --benchmark_filter=grid.
// Each shard of the real grid has a primary, which runs an entry on every beat, and three backups that replay late.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <deque>
#include <random>

#include "../../examples/grid/messages.hpp"
#include "base/os/coarse_clock.hpp"
#include "base/os/cpu_clock.hpp"
#include "module/module.hpp"
#include "protocol/parcel.hpp"
#include "runtime/node_core.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t shard_count = 250;
constexpr Duration beat = 9ms;
constexpr std::uint32_t readings_per_beat = 4500;  // Each is five events.
constexpr std::uint32_t beats_per_replay = 22;
constexpr std::uint32_t beats_per_confirmation = 11;
constexpr std::uint32_t beats_in_flight = 4;

class TimedNode {
public:
    explicit TimedNode(ShardId shard)
        : core_({.shard_count = shard_count,
                 .first_module = ModuleHash{1},
                 .modules = [](ModuleHash) { return Module::load(GRID_MODULE); },
                 .clock = steady_now,
                 .snapshots = {.clock = os::coarse_now}}) {
        order(to_node::Load{.shard = shard});
    }

    void order(const auto& frame) { wire::put_frame<to_node::Any>(orders_, frame); }

    // Returns the reports, and adds the processor time to `spent`.
    ByteView run(std::chrono::nanoseconds& spent) {
        reports_.clear();
        // As a real node's, whose orders have just been copied out of its pipe.
        benchmark::DoNotOptimize(std::ranges::count(orders_.view(), '\0'));
        spent -= os::cpu_time();
        orders_.consume(core_.receive(orders_.view(), reports_));
        while (core_.has_backlog()) core_.work(reports_);
        spent += os::cpu_time();
        return reports_.view();
    }

private:
    NodeCore core_;
    Buffer orders_;
    Buffer reports_;
};

class Grid {
public:
    struct Figures {
        std::chrono::nanoseconds primaries{};
        std::chrono::nanoseconds backups{};
        std::uint64_t events = 0;
        std::uint64_t logged_bytes = 0;
    };

    explicit Grid(std::uint32_t meters) : inputs_(meters) {
        std::vector<double> weights(meters);
        for (double rank = 0; double& weight : weights) weight = std::pow(++rank, -0.99);
        std::ranges::shuffle(weights, random_);
        popularity_ = {weights.begin(), weights.end()};
        for (ShardId id = 0; id < shard_count; ++id) {
            Shard& shard = shards_.emplace_back();
            for (int copy = 0; copy < 4; ++copy) shard.copies.emplace_back(id);
            add(id, event::UseProtocol{newest_protocol});
            shard.copies.front().order(to_node::Lead{.shard = id});
        }
        for (std::uint32_t meter = 0; meter < meters; ++meter) {
            add_input(meter, grid::Backfill{60});
            add_reading(meter);
            if (meter % readings_per_beat == 0) run_entries();
        }
    }

    Figures run(std::uint32_t beats) {
        figures_ = {};
        for (; beats != 0; --beats) {
            for (std::uint32_t nth = 0; nth < readings_per_beat; ++nth) add_reading(popularity_(random_));
            run_entries();
        }
        return figures_;
    }

private:
    struct Shard {
        std::deque<TimedNode> copies;  // The first leads.
        Buffer events;
        std::deque<SendNumber> last_sent = std::deque<SendNumber>(beats_in_flight);  // By each of the latest entries.
        from_node::Wake wake{.at = WallTime::max()};
    };

    [[nodiscard]] WallTime now() const { return WallTime(1'800'000'000s + beat * beats_); }
    void add(ShardId to, const auto& event) { wire::put_frame<event::Any>(shards_[to].events, event); }

    void add_reading(std::uint32_t meter) { add_input(meter, grid::Reading{static_cast<int>(random_() % 500), now()}); }

    void add_input(std::uint32_t meter, const auto& input) {
        const std::string name = fmt::format("meter/{}", meter);
        const std::string message = encode_message(input);
        Buffer request;
        wire::put_frame<request::Any>(request, request::Input{name, ProducerId{1}, ++inputs_[meter], message});
        add(first_shard_of(name, shard_count), event::Request{{}, meter, request.view()});
        ++figures_.events;
    }

    void run_entries() {
        ++beats_;
        for (ShardId id = 0; id < shard_count; ++id) order_entry(id);
        for (ShardId id = 0; id < shard_count; ++id) {
            std::deque<TimedNode>& copies = shards_[id].copies;
            take_reports(id, copies.front().run(figures_.primaries));
            for (std::uint32_t backup = 1; backup < copies.size(); ++backup) {
                if ((beats_ + id + 7 * backup) % beats_per_replay == 0) copies[backup].run(figures_.backups);
            }
        }
    }

    void order_entry(ShardId id) {
        Shard& shard = shards_[id];
        if (shard.wake.at <= now()) {
            add(id, event::Tick{});
            shard.wake.at = WallTime::max();
        }
        if ((beats_ + id) % beats_per_confirmation == 0) add(id, event::Confirmed{shard.last_sent.front(), {}});
        shard.last_sent.push_back(shard.last_sent.back());
        shard.last_sent.pop_front();
        const std::string entry =
            wire::encode(Entry{id, {Term{1}, LogIndex{beats_}}, Term{1}, now(), shard.events.view()});
        for (TimedNode& copy : shard.copies) copy.order(to_node::Execute{entry});
        figures_.logged_bytes += entry.size();
        shard.events.clear();
    }

    void take_reports(ShardId id, ByteView reports) {
        const auto ignore = [](const auto& /*other*/) {};
        const auto route = [&](const output::Send& send) {
            add(send.to, event::Message{id, send.number, send.payload});
            shards_[id].last_sent.back() = send.number;
            figures_.events += Parcel::open(send.payload).count;
        };
        const wire::Overloaded take{
            [&](const from_node::Executed& executed) {
                wire::for_each_frame<output::Any>(executed.outputs, wire::Overloaded{route, ignore});
            },
            [&](const from_node::Propose& propose) { add(id, event::Note{propose.payload}); },
            [&](const from_node::Wake& wake) { shards_[id].wake.at = wake.at; }, ignore};
        wire::for_each_frame<from_node::Any>(reports, take);
    }

    std::deque<Shard> shards_;
    std::vector<std::uint64_t> inputs_;  // How many each meter has had.
    std::mt19937 random_{1};
    std::discrete_distribution<std::uint32_t> popularity_;
    std::uint32_t beats_ = 0;
    Figures figures_;
};

// The arguments are the meters, and for how many of the backups' replays to measure.
void whole_grid(benchmark::State& state) {
    const auto replays = static_cast<std::uint32_t>(state.range(1));
    Grid grid(static_cast<std::uint32_t>(state.range(0)));
    grid.run(replays * beats_per_replay);
    for ([[maybe_unused]] auto round : state) {
        const Grid::Figures figures = grid.run(replays * beats_per_replay);
        const auto events = static_cast<double>(figures.events);
        state.counters["primary_ns"] = static_cast<double>(figures.primaries.count()) / events;
        state.counters["backup_ns"] = static_cast<double>(figures.backups.count()) / events / 3;
        state.counters["bytes"] = static_cast<double>(figures.logged_bytes) / events;
        state.counters["events"] = events;
    }
}
BENCHMARK(whole_grid)->Args({282'000, 4})->Args({28'200, 1})->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tandem
