// What the runtime costs for each event and each snapshot: build/bin/runtime_benchmark.
// A machine's thousand nodes each wake for a few events, so the cold cases, with many nodes, are the real ones.
#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <malloc.h>

#include <deque>
#include <random>
#include <tandem/tandem.hpp>

#include "base/os/coarse_clock.hpp"
#include "io/pipe/host_shelf.hpp"
#include "io/pipe/shelf_memory.hpp"
#include "module/module.hpp"
#include "runtime/first_entry.hpp"
#include "runtime/node_core.hpp"
#include "runtime/state/letters.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

struct Reading {
    std::array<std::int64_t, 4> values{};
};
TANDEM_FIELDS(Reading, values)

struct Start {
    std::uint32_t state_bytes = 0;
    bool watched = false;
};
TANDEM_FIELDS(Start, state_bytes, watched)

// Does little but call the runtime: one send, and for half of the processes a watchdog.
struct Meter {
    std::int64_t total = 0;
    TimerId watchdog;
    std::string history;

    void on(Context& context, const Start& start) {
        history.assign(start.state_bytes, 'h');
        if (start.watched) watchdog = context.after(15min, Start{});
    }
    void on(Context& context, const Reading& reading) {
        total += reading.values[0];
        context.send("meter/999999999", reading);
        if (!watchdog) return;
        context.cancel(watchdog);
        watchdog = context.after(15min, Start{});
    }
};
TANDEM_FIELDS(Meter, total, watchdog, history)

struct Update {
    std::uint8_t amount = 0;
    Time due;
};
TANDEM_FIELDS(Update, amount, due)

// One of a tree in a single group: "relay/{tree}1234" passes each update to "relay/{tree}12", and that to
// "relay/{tree}".
struct Relay {
    std::uint64_t sum = 0;
    std::string parent;

    void on(Context& context, const Update& update) {
        sum += update.amount;
        if (context.self().ends_with('}')) return;
        if (parent.empty()) parent = context.self().substr(0, context.self().size() - 2);
        context.send(parent, update);
    }
};
TANDEM_FIELDS(Relay, sum, parent)

void define(Types& types) {
    types.process<Meter, Start, Reading>("meter");
    types.process<Relay, Update>("relay");
}

struct Shape {
    std::uint32_t shards = 0;
    std::uint32_t processes_each = 0;
    std::uint32_t state_bytes = 0;
    bool watchdogs = false;
};

// One node and the log that it is fed. Every shard leads, which costs a little more than following.
class LoadedNode {
public:
    explicit LoadedNode(Shape shape, NodeShelf* shelf = nullptr)
        : core_({shard_count,
                 ModuleHash{1},
                 [](ModuleHash) { return Module::linked(&module_entry<&define>); },
                 nullptr,
                 shelf,
                 {},
                 {},
                 {.clock = os::coarse_now}}),
          shards_(shape.shards) {
        for (ShardId shard = 0; shard < shape.shards; ++shard) {
            order(to_node::Load{.shard = shard});
            order(to_node::Lead{.shard = shard});
            for (std::uint32_t nth = 0; nth < shape.processes_each; ++nth) {
                add_message(shard, nth, encode_message(Start{shape.state_bytes, shape.watchdogs && nth % 2 == 0}));
            }
            end_entry(shard);
            run();
            gather_notes();
        }
    }

    // Entries for random shards, with the confirmations and notes that a host would log among them.
    void queue_entries(int entries, int events_each, std::uint32_t processes_each) {
        const std::string reading = encode_message(Reading{{1, 2, 3, 4}});
        for (int entry = 0; entry < entries; ++entry) {
            const auto id = static_cast<ShardId>(random_() % shards_.size());
            Shard& shard = shards_[id];
            for (int event = 0; event < events_each; ++event) add_message(id, random_() % processes_each, reading);
            if (shard.messages % 64 < static_cast<std::uint64_t>(events_each)) {
                const SendNumber sent = shard.messages - processes_each;
                wire::put_frame<event::Any>(events_, event::Confirmed{sent - std::min<SendNumber>(sent, 64), {}});
                add_note(id);
            }
            end_entry(id);
        }
    }

    // One entry of inputs, to random leaves of a tree that lies on the shard.
    void queue_inputs(ShardId id, int inputs) {
        constexpr std::uint32_t leaves = 4000;
        Shard& shard = shards_[id];
        for (int nth = 0; shard.group.empty(); ++nth) {
            if (first_shard_of(std::to_string(nth), shard_count) == id) shard.group = std::to_string(nth);
        }
        shard.inputs.resize(leaves);
        Buffer request;
        for (int input = 0; input < inputs; ++input) {
            const auto leaf = random_() % leaves;
            const std::string name = fmt::format("relay/{{{}}}{:04}", shard.group, leaf);
            const std::string update = encode_message(Update{1, Time(1'800'000'000s + 1us * random_())});
            request.clear();
            wire::put_frame<request::Any>(request, request::Input{name, ProducerId{1}, ++shard.inputs[leaf], update});
            wire::put_frame<event::Any>(events_, event::Request{{}, ++shard.messages, request.view()});
        }
        add_note(id);
        end_entry(id);
    }

    // Lets time pass, so that the digests are proposed, logged and forgotten.
    void settle() {
        for (int round = 0; round < 4; ++round) {
            for (ShardId id = 0; id < shards_.size(); ++id) {
                shards_[id].messages += 100;
                add_note(id);
                end_entry(id);
            }
            run();
            gather_notes();
        }
    }

    void order(const auto& frame) { wire::put_frame<to_node::Any>(orders_, frame); }

    void run() {
        reports_.clear();
        orders_.consume(core_.receive(orders_.view(), reports_));
        while (core_.has_backlog()) core_.work(reports_);
    }

    // One turn of a node's loop. False if it has nothing left to do.
    bool turn() {
        reports_.clear();
        orders_.consume(core_.receive(orders_.view(), reports_));
        core_.work(reports_);
        return core_.has_backlog();
    }

    [[nodiscard]] ByteView reports() const { return reports_.view(); }

    void gather_notes() {
        const auto keep = [&](const from_node::Propose& propose) { shards_[propose.shard].note = propose.payload; };
        wire::for_each_frame<from_node::Any>(reports(), wire::Overloaded{keep, [](const auto&) {}});
    }

private:
    static constexpr std::uint32_t shard_count = 2000;

    struct Shard {
        LogIndex index{};
        std::uint64_t messages = 0;
        std::string note;
        std::string group;
        std::vector<std::uint64_t> inputs;  // How many each leaf has had.
    };

    void add_message(ShardId shard, std::uint32_t nth, ByteView message) {
        Buffer letter;
        wire::put_frame<runtime::letter::Any>(
            letter, runtime::letter::Message{fmt::format("meter/{}", 100'000 + nth), "meter/123456", message});
        const auto from = static_cast<ShardId>(random_() % 150);
        wire::put_frame<event::Any>(events_, event::Message{from, ++shards_[shard].messages, letter.view()});
    }

    void add_note(ShardId id) {
        const std::string note = std::exchange(shards_[id].note, {});
        if (!note.empty()) wire::put_frame<event::Any>(events_, event::Note{note});
    }

    void end_entry(ShardId id) {
        Shard& shard = shards_[id];
        shard.index = shard.index + 1;
        const WallTime time(1600us * shard.messages);
        Buffer events = rig::opening_of(shard.index);
        events.append(events_.view());
        order(to_node::Execute{wire::encode(Entry{id, {Term{1}, shard.index}, Term{1}, time, events.view()})});
        events_.clear();
    }

    NodeCore core_;
    std::vector<Shard> shards_;
    std::mt19937 random_{1};
    Buffer events_;
    Buffer orders_;
    Buffer reports_;
};

// Processor time, so that other work on the machine shows as little as possible.
void time_run(benchmark::State& state, LoadedNode& node) {
    const std::chrono::nanoseconds start = os::cpu_time();
    node.run();
    state.SetIterationTime(std::chrono::duration<double>(os::cpu_time() - start).count());
    node.gather_notes();
}

// The arguments are the nodes, and the entries and the events of each entry that a node wakes for.
void events(benchmark::State& state) {
    constexpr Shape shape{12, 75, 100, true};
    const auto entries = static_cast<int>(state.range(1));
    const auto events_each = static_cast<int>(state.range(2));
    std::deque<LoadedNode> nodes;
    while (std::ssize(nodes) < state.range(0)) {
        LoadedNode& node = nodes.emplace_back(shape);
        for (int round = 0; round < 4; ++round) {  // Past each process's first audits.
            node.queue_entries(24, 50, shape.processes_each);
            node.run();
            node.gather_notes();
        }
    }
    std::size_t turn = 0;
    for ([[maybe_unused]] auto round : state) {
        LoadedNode& node = nodes[turn++ % nodes.size()];
        node.queue_entries(entries, events_each, shape.processes_each);
        time_run(state, node);
    }
    state.SetItemsProcessed(state.iterations() * entries * events_each);
}
BENCHMARK(events)->ArgsProduct({{1, 1000}, {8}, {2}})->UseManualTime()->Iterations(100'000);

// Each input is three events within one shard. The argument is the nodes.
void grouped(benchmark::State& state) {
    constexpr Shape shape{.shards = 6};
    constexpr int inputs = 256;
    std::deque<LoadedNode> nodes;
    while (std::ssize(nodes) < state.range(0)) {
        LoadedNode& node = nodes.emplace_back(shape);
        for (ShardId shard = 0; shard < shape.shards; ++shard) node.queue_inputs(shard, 16'000);
        node.run();
        node.gather_notes();
    }
    std::size_t turn = 0;
    for ([[maybe_unused]] auto round : state) {
        LoadedNode& node = nodes[turn % nodes.size()];
        node.queue_inputs(static_cast<ShardId>(turn++ / nodes.size() % shape.shards), inputs);
        time_run(state, node);
    }
    state.SetItemsProcessed(state.iterations() * inputs * 3);
}
BENCHMARK(grouped)->Arg(1)->Arg(16)->UseManualTime()->Iterations(2000);

// The arguments are the processes, the bytes of each, and the events between two snapshots. With none, each is whole.
// An entry of ten events comes with every tenth piece. `pause_ms` is the longest turn, in processor time.
void snapshot(benchmark::State& state) {
    const Shape shape{1, static_cast<std::uint32_t>(state.range(0)), static_cast<std::uint32_t>(state.range(1))};
    ::dup2(STDERR_FILENO, shelf_memory_fd);  // So that the shelf does not take that number for its own.
    HostShelf host_shelf;
    ::dup2(host_shelf.memory_fd(), shelf_memory_fd);
    InheritedShelf shelf;
    LoadedNode node(shape, &shelf);
    from_node::Snapshot taken;
    std::chrono::duration<double, std::milli> longest{};
    const auto take = [&] {
        const BinPtr bin = host_shelf.take_bin();
        node.order(to_node::TakeSnapshot{0, bin->number(), true, state.range(2) == 0 ? Position{} : taken.position});
        const std::chrono::nanoseconds start = os::cpu_time();
        for (int piece = 1, more = 1; more != 0; ++piece) {
            if (piece % 10 == 0) node.queue_entries(1, 10, shape.processes_each);
            const std::chrono::nanoseconds began = os::cpu_time();
            more = node.turn() ? 1 : 0;
            longest = std::max<decltype(longest)>(longest, os::cpu_time() - began);
            const auto keep = [&](const from_node::Snapshot& snapshot) { taken = snapshot; };
            wire::for_each_frame<from_node::Any>(node.reports(), wire::Overloaded{keep, [](const auto&) {}});
        }
        return std::chrono::duration<double>(os::cpu_time() - start).count();
    };
    take();
    for ([[maybe_unused]] auto round : state) {
        node.queue_entries(static_cast<int>(state.range(2)), 1, shape.processes_each);
        node.run();
        state.SetIterationTime(take());
    }
    state.counters["bytes"] = static_cast<double>(taken.state.size);
    state.counters["pause_ms"] = longest.count();
}
BENCHMARK(snapshot)
    ->Args({1200, 16'384, 0})
    ->Args({65'536, 16'384, 0})
    ->Args({65'536, 16'384, 655})
    ->Args({1'000'000, 100, 0})
    ->Args({1, 64 << 20, 0})
    ->UseManualTime()
    ->Iterations(3)
    ->Unit(benchmark::kMillisecond);

// Heap bytes for each idle process, beyond its own object.
void overhead(benchmark::State& state) {
    constexpr Shape shape{100, 2500};
    for ([[maybe_unused]] auto round : state) {
        const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
        const std::size_t before = heap_bytes();
        LoadedNode node(shape);
        node.settle();
        const std::size_t each = (heap_bytes() - before) / (shape.shards * shape.processes_each);
        state.counters["bytes"] = static_cast<double>(each - sizeof(Meter));
    }
}
BENCHMARK(overhead)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tandem
