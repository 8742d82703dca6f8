// How long a split keeps a node from its shards' entries.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "runtime/family.hpp"

namespace tandem::rig {
namespace {

enum Filling : std::uint8_t { large_states, timers, keys, backlog };

void fill(Family& family, Filling filling, std::int64_t count) {
    const auto ask = [&](const auto& request) {
        Buffer payload;
        wire::put_frame<request::Any>(payload, request);
        family.log(family.parent, event::Request{{}, 0, payload.view()});
    };
    family.log(family.parent, event::UseProtocol{newest_protocol});
    if (filling == backlog) ask(request::PutConsumer{{"c"}});
    const std::vector<std::vector<Action>> scripts{{{Verb::grow, 16'384}},
                                                   {{Verb::after, 300'000}, {Verb::add, 1}},
                                                   {{Verb::add, 1}},
                                                   {{Verb::emit, 1, std::string(80, 'r')}}};
    const std::string message = encode_message(Script{scripts[filling]});
    const std::int64_t processes = filling >= keys ? 1000 : count;
    std::vector<std::string> names;
    for (int key = 0; std::ssize(names) < processes; ++key) {
        if (std::string name = fmt::format("w/{}", key); first_shard_of(name, shard_count) == 0) names.push_back(name);
    }
    for (std::int64_t nth = 0; nth < count; ++nth) {
        const auto seq = static_cast<std::uint64_t>(filling == keys ? 0 : 1 + nth / processes);
        const ProducerId producer = producer_id(filling == keys ? std::to_string(nth) : "p");
        ask(request::Input{names[nth % processes], producer, seq, message});
    }
}

void split(benchmark::State& state, Filling filling) {
    for ([[maybe_unused]] const auto round : state) {
        const auto family = std::make_unique<Family>("", Position{}, WallTime(std::chrono::hours(500'000)));
        fill(*family, filling, state.range(0));
        const Instant began = steady_now();
        family->divide();
        family->inherit();
        state.SetIterationTime(std::chrono::duration<double>(steady_now() - began).count());
    }
}

const bool is_registered = [] {
    for (const auto& [name, filling, count] : {std::tuple("large_states", large_states, 4000),
                                               {"timers", timers, 400'000},
                                               {"keys", keys, 1'000'000},
                                               {"backlog", backlog, 250'000}}) {
        benchmark::RegisterBenchmark(fmt::format("split/{}", name).c_str(), split, filling)
            ->Arg(count)
            ->Iterations(1)
            ->UseManualTime()
            ->Unit(benchmark::kMillisecond);
    }
    return true;
}();

}  // namespace
}  // namespace tandem::rig
