// The longest that one entry takes a node while its shard is deployed to, backed up or scanned, in processor time:
// build/bin/runtime_benchmark --benchmark_filter=longest_entry.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <random>

#include "../../examples/grid/messages.hpp"
#include "base/os/cpu_clock.hpp"
#include "base/os/spill_file.hpp"
#include "module/module.hpp"
#include "runtime/node_core.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// The primary of a shard of meters, which get readings in every entry.
class BusyShard {
public:
    struct Figures {
        std::chrono::nanoseconds longest{};
        std::chrono::nanoseconds total{};
        std::uint32_t entries = 0;
    };

    BusyShard(std::uint32_t meters, std::uint32_t samples, const ColdOptions& cold)
        : core_({.shard_count = 1,
                 .first_module = ModuleHash{1},
                 .modules = [](ModuleHash) { return Module::load(GRID_MODULE); },
                 .clock = steady_now,
                 .cold = cold}),
          inputs_(meters) {
        std::vector<double> weights(meters);
        for (double rank = 0; double& weight : weights) weight = std::pow(++rank, -0.99);
        std::ranges::shuffle(weights, random_);
        popularity_ = {weights.begin(), weights.end()};
        wire::put_frame<to_node::Any>(orders_, to_node::Load{});
        wire::put_frame<to_node::Any>(orders_, to_node::Lead{});
        wire::put_frame<event::Any>(events_, event::UseProtocol{newest_protocol});
        for (std::uint32_t meter = 0; meter < meters; ++meter) {
            add_input(meter, grid::Backfill{samples});
            if (meter % 1024 == 0) run_entry();
        }
        for (int entry = 0; entry < 300; ++entry) run_entry();
    }

    Figures take_figures() { return std::exchange(figures_, {}); }

    // The answer lasts until the next call.
    answer::Any ask(const request::Any& request) {
        for (;;) {
            Buffer payload;
            std::visit([&](const auto& kind) { wire::put_frame<request::Any>(payload, kind); }, request);
            wire::put_frame<event::Any>(events_, event::Request{{}, ++asked_, payload.view()});
            run_entry();
            if (const auto* refused = std::get_if<answer::Refused>(&answer_))
                throw std::runtime_error(std::string(refused->detail));
            if (!std::holds_alternative<answer::Unfinished>(answer_)) return answer_;
        }
    }

private:
    void add_input(std::uint32_t meter, const auto& input) {
        const std::string name = fmt::format("meter/{}", meter);
        const std::string message = encode_message(input);
        Buffer request;
        wire::put_frame<request::Any>(request, request::Input{name, ProducerId{1}, ++inputs_[meter], message});
        wire::put_frame<event::Any>(events_, event::Request{{}, 0, request.view()});
    }

    void run_entry() {
        constexpr int readings = 100;
        const WallTime now(1'800'000'000s + 9ms * ++index_);
        for (int nth = 0; nth < readings; ++nth) add_input(popularity_(random_), grid::Reading{1, now});
        wire::put_frame<event::Any>(events_, event::Confirmed{last_sent_, {}});
        const std::string entry = wire::encode(Entry{0, {Term{1}, LogIndex{index_}}, Term{1}, now, events_.view()});
        wire::put_frame<to_node::Any>(orders_, to_node::Execute{entry});
        events_.clear();
        reports_.clear();
        const auto before = os::cpu_time();
        orders_.consume(core_.receive(orders_.view(), reports_));
        while (core_.has_backlog()) core_.work(reports_);
        const auto took = os::cpu_time() - before;
        figures_ = {std::max(figures_.longest, took), figures_.total + took, figures_.entries + 1};
        take_outputs();
    }

    void take_outputs() {
        const auto ignore = [](const auto& /*other*/) {};
        const auto on_send = [&](const output::Send& send) { last_sent_ = send.number; };
        const auto on_answer = [&](const output::Answer& answer) {
            if (answer.id != 0) wire::for_each_frame<answer::Any>(answer.payload, [&](auto kind) { answer_ = kind; });
        };
        const auto on_executed = [&](const from_node::Executed& executed) {
            wire::for_each_frame<output::Any>(executed.outputs, wire::Overloaded{on_send, on_answer, ignore});
        };
        wire::for_each_frame<from_node::Any>(reports_.view(), wire::Overloaded{on_executed, ignore});
    }

    NodeCore core_;
    Buffer events_;
    Buffer orders_;
    Buffer reports_;
    std::vector<std::uint64_t> inputs_;  // How many each meter has had.
    std::mt19937 random_{1};
    std::discrete_distribution<std::uint32_t> popularity_;
    std::uint32_t index_ = 0;
    std::uint64_t asked_ = 0;
    SendNumber last_sent_ = 0;
    answer::Any answer_;
    Figures figures_;
};

void read_whole_cut(BusyShard& shard, CutId cut, const CutContents& contents, std::uint32_t page_bytes) {
    shard.ask(request::OpenCut{cut, contents});
    shard.ask(request::AdvanceCut{cut, CutStep::take});
    shard.ask(request::AdvanceCut{cut, CutStep::seal});
    for (std::optional<CutCursor> at = CutCursor{}; at;)
        at = std::get<answer::CutPage>(shard.ask(request::ReadCut{cut, *at, page_bytes})).next;
    shard.ask(request::AdvanceCut{cut, CutStep::drop});
}

// The arguments are the meters, the samples of four bytes in each, and the MB of memory for states.
void longest_entry(benchmark::State& state) {
    const ColdOptions cold{os::spill_file_in(std::filesystem::temp_directory_path()),
                           static_cast<std::uint64_t>(state.range(2)) * 1'000'000};
    BusyShard shard(static_cast<std::uint32_t>(state.range(0)), static_cast<std::uint32_t>(state.range(1)), cold);
    const auto measure = [&](const std::string& name, const auto& work) {
        shard.take_figures();
        work();
        const BusyShard::Figures figures = shard.take_figures();
        state.counters[name + "_ms"] = std::chrono::duration<double, std::milli>(figures.longest).count();
        state.counters[name + "_total_ms"] = std::chrono::duration<double, std::milli>(figures.total).count();
        state.counters[name + "_entries"] = figures.entries;
    };
    for ([[maybe_unused]] auto round : state) {
        const request::Check check{ModuleHash{2}};
        measure("backup", [&] { read_whole_cut(shard, CutId{1}, {}, 1U << 20U); });
        measure("scan", [&] {
            read_whole_cut(shard, CutId{2}, {CutContents::Kind::states, "", {"total"}}, 512U << 10U);
        });
        measure("check", [&] {
            shard.ask(request::DryCheck{check});
            shard.ask(check);
        });
        shard.ask(request::Prepare{check.module, 1});
        measure("switch", [&] { shard.ask(request::Switch{check.module, 1}); });
    }
}
BENCHMARK(longest_entry)
    ->ArgsProduct({{400'000}, {32}, {10'000}})
    ->ArgsProduct({{4'000, 40'000}, {4096}, {10'000}})
    ->Args({17'000, 512, 4})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tandem
