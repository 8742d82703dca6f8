// What an event of the national load costs a node, without its host: build/bin/national_benchmark.
// One node leads every shard and another follows its transcripts. Times are the thread's own, and the log's clock is
// simulated, so a busy machine changes no count. Set GLIBC_TUNABLES as host/heap.cpp does, for a real node's huge
// pages.
#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <random>

#include "../../bench/national/messages.hpp"
#include "base/check.hpp"
#include "base/os/coarse_clock.hpp"
#include "base/os/cpu_clock.hpp"
#include "host/node/module_heap.hpp"
#include "module/module.hpp"
#include "protocol/heap_shelf.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/transcript.hpp"
#include "query/sql/planner.hpp"
#include "runtime/node_core.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration beat = 9ms;
constexpr std::uint32_t beats_per_second = 1s / beat;
constexpr std::uint32_t beats_per_confirmation = 11;
constexpr std::uint32_t beats_in_flight = 4;
constexpr std::uint32_t one_lively_in = 12;
constexpr double events_of_report = 2 + 1.0 / national::reports_per_summary;
constexpr ModuleHash national_hash{1};

struct Shape {
    std::uint32_t meters = 1'000'000;
    std::uint32_t shards = 4;
    std::uint32_t state_bytes = 130;
    std::uint32_t seconds = 10;
    std::uint32_t storms = 2;
    bool grouped = false;
    std::vector<std::string> queries;
    std::string module = NATIONAL_MODULE;
};

class TimedNode {
public:
    TimedNode(const Shape& shape, HeapShelf& shelf)
        : core_({.shard_count = shape.shards,
                 .first_module = national_hash,
                 .modules = [path = shape.module](ModuleHash) { return Module::load(path); },
                 .clock = steady_now,
                 .shelf = &shelf,
                 .snapshots = {.clock = os::coarse_now}}) {}

    void order(const auto& frame) { wire::put_frame<to_node::Any>(orders_, frame); }

    // Returns the reports. It is not inlined, so that a profiler can count it alone.
    [[gnu::noinline]] ByteView run() {
        reports_.clear();
        zero_allocations_of(core_.activity());
        spent_ -= os::cpu_time();
        orders_.consume(core_.receive(orders_.view(), reports_));
        while (core_.has_backlog()) core_.work(reports_);
        spent_ += os::cpu_time();
        return reports_.view();
    }

    double take_nanoseconds() { return static_cast<double>(std::exchange(spent_, {}).count()); }

private:
    NodeCore core_;
    Buffer orders_;
    Buffer reports_;
    std::chrono::nanoseconds spent_{};
};

class Country {
public:
    explicit Country(const Shape& shape)
        : shape_(shape), primary_(shape, shelf_), backup_(shape, shelf_), shards_(shape.shards), meters_(shape.meters) {
        for (ShardId id = 0; id < shape.shards; ++id) {
            for (TimedNode* const node : {&primary_, &backup_}) node->order(to_node::Load{.shard = id});
            primary_.order(to_node::Lead{.shard = id});
            add(id, event::Begin{wire::Fixed64{random_()}});
            add(id, event::UseProtocol{newest_protocol});
        }
    }

    void install() {
        constexpr std::uint32_t installs_per_beat = 4000;
        const national::Install install{shape_.state_bytes};
        for (std::uint32_t meter = 0; meter < shape_.meters; ++meter) {
            send_to_meter(meter, install);
            if (meter % national::meters_per_transformer == 0)
                send(placed(national::transformer_name("", meter / national::meters_per_transformer), meter), 1,
                     install);
            if (meter % national::meters_per_feeder == 0)
                send(placed(national::feeder_name("", meter / national::meters_per_feeder), meter), 1, install);
            if (meter % installs_per_beat == 0) run_beat();
        }
        run_beat();
        events_ += shape_.meters;
    }

    // Readings go on throughout. `each_beat(nth)` adds to them.
    void pass(std::uint32_t seconds, const auto& each_beat) {
        const std::uint32_t lively = shape_.meters / one_lively_in;
        for (std::uint32_t nth = 0; nth < seconds * beats_per_second; ++nth) {
            for (; lively_turn_ * beats_per_second < reading_beats_ * lively; ++lively_turn_)
                send_reading(scattered(lively_turn_ % lively, shape_.meters), /*is_lively=*/true);
            for (; turn_ * beats_per_second * national::seconds_between_readings < reading_beats_ * shape_.meters;
                 ++turn_)
                send_reading(scattered(lively + turn_, shape_.meters), /*is_lively=*/false);
            ++reading_beats_;
            each_beat(nth);
            run_beat();
        }
    }
    void pass(std::uint32_t seconds) {
        pass(seconds, [](std::uint32_t /*nth*/) {});
    }

    void storm_of_inputs(std::uint32_t region) {
        const std::uint32_t struck = shape_.meters / national::regions;
        std::uint64_t sent = 0;
        pass(1, [&](std::uint32_t nth) {
            for (; sent * beats_per_second < std::uint64_t{nth + 1} * struck; ++sent) {
                const std::uint32_t pick = scattered(sent, struck);
                const std::uint32_t feeder = pick / national::meters_per_feeder * national::regions + region;
                send_to_meter(feeder * national::meters_per_feeder + pick % national::meters_per_feeder,
                              national::Outage{region, now()});
            }
        });
    }

    // It strikes after that delay. With one, the meters set timers.
    void announce(std::uint32_t region, Duration delay) {
        send("control/room", ++announcements_,
             national::Announce{national::prefix_of("meter", "", region), {region, now() + delay}, delay != 0s});
    }
    // Events are counted by their causes, since those of broadcasts, timers and groups are in no entry.
    void count_forecasts() { events_ += static_cast<double>(shape_.meters) / national::regions; }
    void count_outages() { events_ += events_of_report * shape_.meters / national::regions; }

    void report(std::string_view phase) {
        const double events = std::exchange(events_, 0);
        fmt::print("{:<22}{:>10.0f}{:>12.0f}{:>12.0f}{:>14}\n", phase, events, primary_.take_nanoseconds() / events,
                   backup_.take_nanoseconds() / events, bytes_in_use() / shape_.meters / 2);
    }

    // The primary works off all that it has before the beat ends.
    void time_queries(std::string_view sql, std::uint32_t at_once) {
        const std::shared_ptr<const Module> module = Module::load(shape_.module);
        const std::string plan = wire::encode(query::sql::plan_query(sql, module->schema(), national_hash).plan);
        const std::uint64_t first = requests_ + 1;
        const auto ask_all = [&](const auto& request_for) {
            for (std::uint64_t cut = first; cut < first + at_once; ++cut) {
                Buffer request;
                wire::put_frame<request::Any>(request, request_for(CutId{cut}));
                for (ShardId id = 0; id < shape_.shards; ++id) add(id, event::Request{{}, ++requests_, request.view()});
            }
            run_beat();
        };
        is_querying_ = true;
        ask_all([&](CutId cut) { return request::OpenQuery{cut, plan}; });
        primary_.take_nanoseconds();
        ask_all([](CutId cut) { return request::AdvanceCut{cut, CutStep::take}; });
        fmt::print("{:>5.0f} ns for a meter, with {} at once: {}\n", primary_.take_nanoseconds() / shape_.meters,
                   at_once, sql);
        ask_all([](CutId cut) { return request::AdvanceCut{cut, CutStep::drop}; });
        backup_.take_nanoseconds();
        is_querying_ = false;
    }

    [[gnu::noinline]] void save_and_load() {
        std::vector<BinPtr> bins;
        for (ShardId id = 0; id < shape_.shards; ++id)
            backup_.order(to_node::TakeSnapshot{id, bins.emplace_back(shelf_.take_bin())->number()});
        std::vector<from_node::Snapshot> taken;
        const auto keep = [&](const from_node::Snapshot& snapshot) { taken.push_back(snapshot); };
        wire::for_each_frame<from_node::Any>(backup_.run(), wire::Overloaded{keep, [](const auto& /*other*/) {}});
        TANDEM_CHECK(taken.size() == shape_.shards);
        fmt::print("saving takes {:.0f} ns for a meter\n", backup_.take_nanoseconds() / shape_.meters);
        TimedNode fresh(shape_, shelf_);
        for (const from_node::Snapshot& each : taken)
            fresh.order(to_node::Load{each.shard, 0, each.position, each.state});
        expect_no_trouble(fresh.run());
        fmt::print("loading takes {:.0f} ns for a meter\n", fresh.take_nanoseconds() / shape_.meters);
        backup_.run();  // The allocator must forget the node that is about to go.
    }

private:
    struct Shard {
        Buffer events;
        std::string entry;
        std::deque<SendNumber> last_sent = std::deque<SendNumber>(beats_in_flight);  // By each of the latest entries.
        WallTime wake = WallTime::max();
        std::string agenda;
    };
    struct Counts {
        std::uint32_t inputs = 0;
        std::uint32_t readings = 0;
    };

    static std::uint32_t scattered(std::uint64_t turn, std::uint32_t count) {
        constexpr std::uint64_t prime = 2'654'435'761;
        return static_cast<std::uint32_t>(turn % count * prime % count);
    }
    static std::size_t bytes_in_use() {
        const struct mallinfo2 heap = ::mallinfo2();
        return heap.uordblks + heap.hblkhd;
    }
    static void expect_no_trouble(ByteView reports) {
        wire::for_each_frame<from_node::Any>(reports, []<class Report>(const Report& /*report*/) {
            TANDEM_CHECK(!(std::is_same_v<Report, from_node::Differs> || std::is_same_v<Report, from_node::Faulted> ||
                           std::is_same_v<Report, from_node::Damaged>));
        });
    }

    [[nodiscard]] WallTime now() const { return WallTime(1'800'000'000s + beat * beats_); }
    void add(ShardId to, const auto& event) { wire::put_frame<event::Any>(shards_[to].events, event); }

    void send_reading(std::uint32_t meter, bool is_lively) {
        events_ += events_of_report;
        send_to_meter(meter, national::Reading{++meters_[meter].readings, static_cast<std::uint8_t>(random_()),
                                               is_lively, now()});
    }
    void send_to_meter(std::uint32_t meter, const auto& input) {
        send(placed(national::meter_name("", meter), meter), ++meters_[meter].inputs, input);
    }
    [[nodiscard]] std::string placed(const std::string& name, std::uint32_t meter) const {
        return shape_.grouped ? national::in_group(name, meter / national::meters_per_feeder) : name;
    }
    void send(const std::string& name, std::uint64_t seq, const auto& input) {
        Buffer request;
        wire::put_frame<request::Any>(request, request::Input{name, producer_id("p"), seq, encode_message(input)});
        InputNotes{.caller = input_note::ByAdmin::name, .limits = ByteView()}.put(request);
        add(first_shard_of(name, shape_.shards), event::Request{{}, ++requests_, request.view()});
    }

    void run_beat() {
        ++beats_;
        for (ShardId id = 0; id < shape_.shards; ++id) order_entry(id);
        const ByteView reports = primary_.run();
        expect_no_trouble(reports);
        take_reports(reports);
        expect_no_trouble(backup_.run());
    }

    void order_entry(ShardId id) {
        Shard& shard = shards_[id];
        if (shard.wake <= now()) {
            add(id, event::Tick{shard.agenda});
            shard.wake = WallTime::max();
        }
        if ((beats_ + id) % beats_per_confirmation == 0) add(id, event::Confirmed{shard.last_sent.front(), {}});
        shard.last_sent.push_back(shard.last_sent.back());
        shard.last_sent.pop_front();
        shard.entry = wire::encode(Entry{id, {Term{1}, LogIndex{beats_}}, Term{1}, now(), shard.events.view()});
        primary_.order(to_node::Execute{shard.entry});
        shard.events.clear();
    }

    void take_reports(ByteView reports) {
        const auto ignore = [](const auto& /*other*/) {};
        const auto pass_on = [&](const from_node::Executed& executed) {
            const auto route = [&](const output::Send& send) {
                add(send.to, event::Message{executed.shard, send.number, send.payload});
                shards_[executed.shard].last_sent.back() = send.number;
            };
            const auto expect_saved = [&](const output::Answer& answer) {
                TANDEM_CHECK(answer.acknowledges || is_querying_);
            };
            wire::for_each_frame<output::Any>(executed.outputs, wire::Overloaded{route, expect_saved, ignore});
            const ByteView lines = wire::Reader(executed.transcripts).get<Transcript>().lines;
            backup_.order(to_node::Execute{shards_[executed.shard].entry, lines});
        };
        const auto note_wake = [&](const from_node::Wake& wake) {
            shards_[wake.shard].wake = wake.at;
            shards_[wake.shard].agenda = wake.agenda;
        };
        const auto log_note = [&](const from_node::Propose& note) { add(note.shard, event::Note{note.payload}); };
        wire::for_each_frame<from_node::Any>(reports, wire::Overloaded{pass_on, note_wake, log_note, ignore});
    }

    Shape shape_;
    HeapShelf shelf_;
    TimedNode primary_;
    TimedNode backup_;
    std::vector<Shard> shards_;
    std::vector<Counts> meters_;
    std::mt19937_64 random_{1};
    std::uint64_t beats_ = 0;
    std::uint64_t reading_beats_ = 0;
    std::uint64_t turn_ = 0;
    std::uint64_t lively_turn_ = 0;
    std::uint64_t announcements_ = 0;
    std::uint64_t requests_ = 0;
    double events_ = 0;
    bool is_querying_ = false;
};

// Each is a function of its own, which a profiler can select.
[[gnu::noinline]] void measure_steady(Country& country, const Shape& shape) {
    country.pass(shape.seconds);
    country.report("steady");
}

[[gnu::noinline]] void measure_inputs(Country& country, std::uint32_t region) {
    country.storm_of_inputs(region);
    country.count_outages();
    country.report("storm of inputs");
}

[[gnu::noinline]] void measure_broadcast(Country& country, std::uint32_t region) {
    country.announce(region, 0s);
    country.count_outages();
    country.pass(1);
    country.report("storm by broadcast");
}

[[gnu::noinline]] void measure_timers(Country& country, std::uint32_t region) {
    country.announce(region, 5s);
    country.count_forecasts();
    country.pass(5);
    country.report("its forecast");
    country.count_outages();
    country.pass(1);
    country.report("storm of timers");
}

void measure(const Shape& shape) {
    fmt::print("{:<22}{:>10}{:>12}{:>12}{:>14}\n", "", "events", "primary, ns", "backup, ns", "bytes a copy");
    Country country(shape);
    country.install();
    country.report("installing");
    country.pass(12);
    country.report("warming up");
    measure_steady(country, shape);
    for (const std::string& sql : shape.queries) {
        for (const std::uint32_t at_once : {1, 1, 12}) country.time_queries(sql, at_once);
    }
    for (std::uint32_t storm = 0; storm < shape.storms; ++storm) {
        measure_inputs(country, 3 * storm % national::regions);
        measure_broadcast(country, (3 * storm + 1) % national::regions);
        measure_timers(country, (3 * storm + 2) % national::regions);
    }
    country.save_and_load();
    std::fflush(stdout);
    std::_Exit(0);  // Freeing the processes would take as long as the rest.
}

}  // namespace
}  // namespace tandem

int main(int argc, char** argv) {
    tandem::Shape shape;
    CLI::App app("Times the nodes under the national load");
    app.add_option("--query", shape.queries, "Times this one, in SQL, after the steady seconds");
    app.add_option("--meters", shape.meters, "A multiple of 10,000");
    app.add_option("--shards", shape.shards, "How many shards each node has");
    app.add_option("--state-bytes", shape.state_bytes, "The size of a meter's state");
    app.add_option("--seconds", shape.seconds, "Of steady load");
    app.add_option("--storms", shape.storms, "Of each kind");
    app.add_flag("--grouped", shape.grouped, "Keep each feeder's tree in one shard");
    app.add_option("--module", shape.module, "Another build of national.so");
    CLI11_PARSE(app, argc, argv);
    tandem::measure(shape);
}
