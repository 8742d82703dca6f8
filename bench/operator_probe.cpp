#include "bench/operator_probe.hpp"

#include "bench/grid_accounts.hpp"
#include "bench/popularity.hpp"
#include "bench/wrong_answer.hpp"

namespace tandem::bench {
namespace {

Histogram ask_substations(const std::stop_token& stop, const Options& options, const Access& access) {
    // Much oftener, and one slow second would leave so many open that the gateway took them for part of the flood.
    constexpr Duration gap = std::chrono::milliseconds(100);
    const Range substations = share_of(substations_of(options), options.part, options.parts);
    Histogram waits;
    Instant answered_at = steady_now();
    Client client(access);
    std::uint32_t asked = 0;
    for (Instant due = steady_now(); !stop.stop_requested() || client.pending() > 0;) {
        if (steady_now() - answered_at > options.patience) throw std::runtime_error("the operator gets no answer");
        client.poll(std::max(due - steady_now(), Duration{}));
        for (; due <= steady_now(); due += gap) {
            if (stop.stop_requested()) continue;
            const std::uint32_t number = substations.first + asked++ % substations.count;
            const std::string name =
                grid::process_name("substation", {key_prefix(options.district, options.grouped, number), number});
            client.send(name, grid::Audit{}, [&, name, due](const Outcome& outcome) {
                if (!outcome.reply.as<grid::Ledger>())
                    throw WrongAnswer("{} did not answer the operator. {}", name, outcome.detail);
                answered_at = steady_now();
                waits.add(answered_at - due);
            });
        }
    }
    return waits;
}

}  // namespace

OperatorProbe::OperatorProbe(const Options& options, const Access& access) {
    std::packaged_task task(ask_substations);
    waits_ = task.get_future();
    thread_ = std::jthread(std::move(task), std::cref(options), access);
}

Histogram OperatorProbe::finish() {
    thread_.request_stop();
    return waits_.get();
}

}  // namespace tandem::bench
