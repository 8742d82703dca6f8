#include "bench/stage.hpp"

#include <fmt/core.h>

#include <boost/json/value.hpp>
#include <csignal>

#include "client/rest/client.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

std::atomic<bool> interrupted{false};

Measurements generate(const Options& options, const Access& access, Signals& signals, std::uint32_t index) {
    Driver driver(options, access, signals, index);
    if (options.load == Load::national) {
        run_national(driver);
    } else {
        (options.load == Load::grid ? run_grid : run_relay)(driver);
    }
    return driver.finish();
}

// It replaces that of an earlier run.
std::string make_storm_token(const Options& options, const ClusterFile& file) {
    rest::Client http(file);
    const std::string name = fmt::format("bench-storms-{}", options.part);
    std::ignore = http.call({"DELETE", "/v1/tokens/" + name}, options.patience);
    const std::string body =
        fmt::format(R"({{"name":"{}","role":"send","priority":"{}"}})", name, options.storm_priority);
    return std::string(http.ask({"POST", "/v1/tokens", body}, options.patience).at("token").as_string());
}

}  // namespace

void catch_interrupts() {
    for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
        std::ignore = std::signal(number, [](int) { interrupted = true; });
    }
}

bool is_interrupted() {
    return interrupted;
}

Stage::Stage(const Options& options, const ClusterFile& file, const LocalCluster* cluster, Placement placement)
    : options_(options),
      access_{file.endpoints, file.token, file.ca},
      cluster_(cluster),
      latest_(meter_.sample(cluster)) {
    publish(std::move(placement));
    if (!options.storm_priority.empty()) signals_.storm_token = make_storm_token(options, file);
    const std::size_t clients = options.clients == 0 ? file.endpoints.size() : options.clients;
    signals_.client_boxes.resize(std::max<std::size_t>(clients, options.threads));
    for (std::uint32_t index = 0; index < options.threads; ++index) {
        generators_.push_back(
            std::async(std::launch::async, [this, index] { return generate(options_, access_, signals_, index); }));
    }
}

void Stage::publish(Placement placement) {
    if (!options_.near_consoles) return;
    const std::lock_guard lock(signals_.mutex);
    signals_.placement = std::make_shared<const Placement>(std::move(placement));
}

void Stage::say(std::string_view news) const {
    if (!options_.quiet) fmt::print(stderr, "{}\n", news);
}

void Stage::check() {
    if (is_interrupted()) throw std::runtime_error("interrupted");
    for (auto& generator : generators_) {
        if (generator.valid() && generator.wait_for(0s) == std::future_status::ready)
            finished_.push_back(generator.get());
    }
    if (steady_now() < latest_.at + 1s) return;
    for (const BoxId box : cluster_ == nullptr ? std::vector<BoxId>{} : cluster_->boxes()) {
        if (const auto exit = cluster_->unexpected_exit(box)) {
            throw std::runtime_error(fmt::format("box {} ended with {}. The end of its log:\n{}", cluster_->name(box),
                                                 *exit, cluster_->log_tail(box)));
        }
    }
    const Usage usage = meter_.sample(cluster_);
    if (usage.at > signals_.start.load() && usage.at < signals_.stop.load()) print_progress(usage);
    if (!samples_.empty()) samples_.push_back(usage);
    latest_ = usage;
}

void Stage::print_progress(const Usage& usage) {
    const std::uint64_t saved = signals_.saved;
    const std::uint64_t sent = signals_.sent;
    const std::uint64_t records = signals_.records;
    const double seconds = in_seconds(usage.at - std::max(latest_.at, signals_.start.load()));
    std::string line =
        fmt::format("{:5.0f} s {:8.0f} inputs/s in {:7.0f} records/s out {:7} unacknowledged   longest wait {:5.0f} ms",
                    in_seconds(usage.at - signals_.start.load()), static_cast<double>(sent - sent_before_) / seconds,
                    static_cast<double>(records - records_before_) / seconds, sent - saved,
                    in_milliseconds(signals_.longest_lately.exchange({})));
    if (cluster_ != nullptr && !options_.demo) {
        const Processors cores = cores_between(latest_, usage);
        line += fmt::format("   cores {:.1f} + {:.1f}   {} MiB", cores.cluster(), cores.generator,
                            usage.memory_bytes >> 20U);
    }
    sent_before_ = sent;
    records_before_ = records;
    say(line);
}

void Stage::pass_until(Instant moment) {
    for (check(); steady_now() < moment; check()) std::this_thread::sleep_until(std::min(moment, steady_now() + 20ms));
}

bool Stage::pass_until(const std::function<bool()>& is_done, Duration interval, Duration limit) {
    for (const Instant began = steady_now(); !is_done(); pass(interval)) {
        if (steady_now() - began > limit) return false;
    }
    return true;
}

void Stage::await_common_start(std::int64_t unix_seconds) {
    const auto left = std::chrono::sys_seconds(std::chrono::seconds(unix_seconds)) - std::chrono::system_clock::now();
    if (left < Duration{})
        throw std::runtime_error("--start-at had passed when the state was filled: give a later time");
    pass(std::chrono::floor<Duration>(left));
}

// These waits need no limit, because each generator has its own.
void Stage::start_load() {
    pass_until([this] { return signals_.ready == options_.threads; }, 20ms, Duration::max());
    if (options_.start_at) await_common_start(*options_.start_at);
    latest_ = meter_.sample(cluster_);
    const std::lock_guard lock(signals_.mutex);
    signals_.start = steady_now() + 20ms;
    signals_.timeline = Timeline(signals_.start);
}

// For whoever injects the faults.
void Stage::say_schedule(std::int64_t start_at, Instant from) const {
    const auto unix_time = [&](Instant moment) {
        return static_cast<double>(start_at) + in_seconds(moment - signals_.start.load());
    };
    say(fmt::format("Measuring begins at {:.1f}", unix_time(from)));
    for (const Storm& storm : storms_)
        say(fmt::format("A storm by {} begins at {:.1f}", name_of(storm.kind), unix_time(storm.began)));
}

Instant Stage::start_measuring() {
    Instant from = next_slot();
    if (options_.start_at) {
        // Each part has just waited for a status. Whole seconds keep them together, though those waits differ.
        const Instant warm = signals_.start.load() + options_.warm_up;
        from = Timeline(from).align(warm + std::max(std::chrono::ceil<std::chrono::seconds>(from - warm), 1s));
    }
    if (options_.storms != 0) {
        from = Timeline(from).align(from + notice_for_storms(options_));
        storms_ = plan_storms(options_, from);
        signals_.storms = &storms_;
    }
    if (options_.start_at) say_schedule(*options_.start_at, from);
    pass_until(from);
    samples_ = {meter_.sample(cluster_)};
    return from;
}

void Stage::finish(Results& results) {
    // A generator must hear of the stop before it is due, or it could send beyond it.
    results.to = std::max(results.to, Timeline(signals_.start).align(steady_now() + 20ms));
    signals_.stop = results.to;
    pass_until(results.to);
    samples_.push_back(meter_.sample(cluster_));
    results.usage = std::exchange(samples_, {});
    say("Waiting for the last records, then auditing every process");
    pass_until([this] { return finished_.size() == options_.threads; }, 20ms, Duration::max());

    results.timeline = std::move(signals_.timeline);
    results.storms = storms_;
    results.audit_time = steady_now() - results.to;
    Measurements& sum = results.measured;
    for (const Measurements& part : finished_) {
        sum.drained = std::max(sum.drained, part.drained);
        sum.client_moves += part.client_moves;
        sum.console_moves += part.console_moves;
        sum.timers_fired += part.timers_fired;
        sum.latest_timer = std::max(sum.latest_timer, part.latest_timer);
    }
}

}  // namespace tandem::bench
