#include <numeric>
#include <tandem/test_kit.hpp>

#include "module/module.hpp"
#include "module/schema/script_precautions.hpp"
#include "protocol/notice.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration patience = 60s;
constexpr int most_boxes = 1000;
constexpr Duration time_to_start = 2 * patience;
constexpr std::chrono::sys_days earliest_start = 1971y / 1 / 1;
constexpr std::chrono::sys_days latest_start = 2100y / 1 / 1;

sim::Options simulator_options(std::shared_ptr<const Module> module, const TestOptions& options) {
    if (std::cmp_less(options.boxes, copies_per_shard) || options.boxes > most_boxes) {
        throw std::invalid_argument(fmt::format("a test cluster has {} to {} boxes", copies_per_shard, most_boxes));
    }
    if (options.start && (*options.start < earliest_start || *options.start >= latest_start)) {
        throw std::invalid_argument("a test cluster starts between the years 1971 and 2099");
    }
    return {.seed = options.seed,
            .boxes = static_cast<BoxId>(options.boxes),
            .shards = static_cast<std::uint32_t>(2 * options.boxes),
            .module = std::move(module),
            .start = options.start ? *options.start - time_to_start : sim::Options().start};
}

std::optional<std::string> refusal_in(const answer::Any& any) {
    if (const auto* refused = std::get_if<answer::Refused>(&any)) return std::string(refused->detail);
    if (std::holds_alternative<answer::NotFound>(any)) return std::string(cannot_start);
    const std::optional<Notice> refusal = notice_in(reply_in(any), Notice::Kind::refused);
    return refusal ? std::optional<std::string>(refusal->text) : std::nullopt;
}

}  // namespace

class TestCluster::Simulation {
public:
    Simulation(const std::shared_ptr<const Module>& module, const TestOptions& options)
        : cluster(simulator_options(module, options)), client(cluster.add_client("test")), running_(module) {
        wait("the cluster to start", [&] { return cluster.healthy(); });
    }

    [[noreturn]] void fail(std::string_view cause) const {
        throw std::runtime_error(fmt::format("{} (seed {})", cause, cluster.options().seed));
    }

    void wait(std::string_view what, const std::function<bool()>& done) {
        const bool finished = cluster.run_until([&] { return done() || !cluster.problems().empty(); }, patience);
        require_no_problem();
        if (!finished) fail(fmt::format("waited a simulated minute for {}; are too many boxes down?", what));
    }

    void run_for(Duration time) {
        cluster.run_for(time);
        require_no_problem();
    }

    [[nodiscard]] BoxId box(int number) const {
        if (number < 0 || number >= cluster.box_count()) fail(fmt::format("there is no box {}", number));
        return static_cast<BoxId>(number);
    }

    [[nodiscard]] const schema::Schema& schema() const { return running_->schema(); }

    // The result is filled with the reply, which may be empty, once the input is saved.
    std::shared_ptr<std::optional<std::string>> submit(std::string_view process, ByteView message,
                                                       bool waits_for_reply) {
        if (const schema::Problem problem = check_input(process, message)) fail(*problem);
        auto reply = std::make_shared<std::optional<std::string>>();
        const auto on_answer = [this, reply](const answer::Any& any) {
            if (const auto refusal = refusal_in(any)) cluster.world().fail("an input was refused: {}", *refusal);
            *reply = reply_in(any);
        };
        client.send(std::string(process), message, on_answer, waits_for_reply);
        return reply;
    }

    // What a gateway checks before it passes an input on.
    [[nodiscard]] schema::Problem check_input(std::string_view process, ByteView message) const {
        const std::string_view type = process.substr(0, process.find('/'));
        const schema::Process* const receiver = schema().find_process(type);
        if (receiver == nullptr) return schema::explain_unknown_process(schema(), type);
        return schema::validate_input(schema(), *receiver, message);
    }

    // The steps of a gateway's Deployer. The map takes no part, since no other deploy can race this one.
    void deploy(const std::shared_ptr<const Module>& module, const std::vector<std::string>& given) {
        const std::vector<std::string> drops = schema::with_unused_notes(schema(), module->schema(), given);
        wait("inputs to be saved", [&] { return client.unanswered() == 0; });
        if (const schema::Problem problem = schema::check_precautions({schema(), module->schema(), drops, ran_}))
            fail("the deploy was refused: " + *problem);
        const ModuleHash hash = cluster.add_module(module);
        ask_every_shard(request::Check{hash, drops});
        ask_every_shard(request::Prepare{hash, ++commands, drops});
        ask_every_shard(request::Switch{hash, commands});
        running_ = module;
        ran_.emplace_back(schema().encoded());
    }

    // Waits for the answer, and passes it to `use` if it is an Answer.
    template <class Answer>
    void ask(std::string_view process, const request::Any& request, std::function<void(const Answer&)> use) {
        // The client keeps only a weak hold, since an answer may come after the wait has been given up.
        const auto pending = std::make_shared<decltype(use)>(std::move(use));
        client.call(cluster.shard_of(process), request, [weak = std::weak_ptr(pending)](const answer::Any& any) {
            const auto waiting = weak.lock();
            if (!waiting) return;
            if constexpr (std::is_same_v<Answer, answer::Any>) {
                (*waiting)(any);
            } else if (const auto* answer = std::get_if<Answer>(&any)) {
                (*waiting)(*answer);
            }
            *waiting = nullptr;
        });
        wait(fmt::format("an answer about {}", process), [&] { return !*pending; });
    }

    sim::Cluster cluster;
    sim::Client& client;
    std::uint64_t commands = 0;                                                // Deploys and resumptions so far.
    std::map<std::pair<std::string, std::uint32_t>, EncodedService> services;  // By name and request.

private:
    void require_no_problem() const {
        if (!cluster.problems().empty()) fail(cluster.problems().front());
        if (cluster.divergences() != 0) fail("two copies of a process differ, so a handler is not deterministic");
    }

    void ask_every_shard(const request::Any& request) {
        const auto refusal = std::make_shared<std::optional<std::string>>();
        const auto unfinished = std::make_shared<std::vector<ShardId>>(cluster.map().shard_count());
        std::iota(unfinished->begin(), unfinished->end(), 0);
        while (!unfinished->empty()) {
            for (const ShardId shard : std::exchange(*unfinished, {})) {
                client.call(shard, request, [refusal, unfinished, shard](const answer::Any& any) {
                    if (std::holds_alternative<answer::Unfinished>(any)) return unfinished->push_back(shard);
                    if (!*refusal) *refusal = refusal_in(any);
                });
            }
            wait("the deploy", [&] { return client.unanswered() == 0; });
        }
        if (const std::optional<std::string>& why = *refusal) fail("the deploy was refused: " + *why);
    }

    std::shared_ptr<const Module> running_;
    std::vector<ByteView> ran_{schema().encoded()};  // The cluster keeps their modules.
};

TestCluster::TestCluster(abi::Entry module, TestOptions options)
    : simulation_(std::make_unique<Simulation>(Module::linked(module), options)) {
    if (options.start) skip(*options.start - now());
}

TestCluster::TestCluster(const std::filesystem::path& module_file, TestOptions options)
    : simulation_(std::make_unique<Simulation>(Module::load(module_file), options)) {
    if (options.start) skip(*options.start - now());
}

TestCluster::~TestCluster() = default;

void TestCluster::deploy(abi::Entry module, const std::vector<std::string>& drops) {
    simulation_->deploy(Module::linked(module), drops);
}

void TestCluster::deploy(const std::filesystem::path& module_file, const std::vector<std::string>& drops) {
    simulation_->deploy(Module::load(module_file), drops);
}

void TestCluster::resume(std::string_view process, bool skip) {
    run_until_saved();
    std::optional<std::string> problem;
    const request::Resume resume{process, skip, ProducerId{++simulation_->commands}};
    simulation_->ask<answer::Any>(process, resume, [&](const answer::Any& any) {
        problem = std::holds_alternative<answer::NotFound>(any) ? "it is not running" : refusal_in(any);
    });
    if (problem) simulation_->fail(fmt::format("{} was not resumed: {}", process, *problem));
}

bool TestCluster::cancel(std::string_view process) {
    run_until_saved();
    bool is_cancelled = false;
    std::optional<std::string> problem;
    const request::Cancel cancel{process, ProducerId{++simulation_->commands}};
    simulation_->ask<answer::Any>(process, cancel, [&](const answer::Any& any) {
        is_cancelled = std::holds_alternative<answer::Done>(any);
        if (const auto* refused = std::get_if<answer::Refused>(&any)) problem = refused->detail;
    });
    if (problem && problem != nothing_waits)
        simulation_->fail(fmt::format("{} was not cancelled: {}", process, *problem));
    return is_cancelled;
}

void TestCluster::run_until_saved() {
    simulation_->wait("inputs to be saved", [&] { return simulation_->client.unanswered() == 0; });
}

void TestCluster::run_for(std::chrono::microseconds time) {
    simulation_->run_for(time);
}

void TestCluster::skip(std::chrono::microseconds time) {
    constexpr Duration for_boxes_to_agree = 2s;
    run_until_saved();
    sim::Cluster& cluster = simulation_->cluster;
    const Duration step = std::max(time - for_boxes_to_agree, Duration{});
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        cluster.machine(box).skips_time = true;
        cluster.machine(box).clock_error += step;
    }
    run_for(time - step);
}

Time TestCluster::now() const {
    sim::Cluster& cluster = simulation_->cluster;
    return cluster.world().true_time() + cluster.machine(0).clock_error;
}

int TestCluster::primary_of(std::string_view process) {
    const sim::Cluster& cluster = simulation_->cluster;
    simulation_->wait(fmt::format("{} to have a primary", process),
                      [&] { return cluster.primary_of(process).has_value(); });
    return *cluster.primary_of(process);
}

void TestCluster::kill(int box) {
    simulation_->cluster.power_off(simulation_->box(box));
}

void TestCluster::restart(int box) {
    simulation_->cluster.start(simulation_->box(box));
}

void TestCluster::pause(int box, std::chrono::microseconds time) {
    simulation_->cluster.pause(simulation_->box(box), time);
}

bool TestCluster::is_running(std::string_view process) {
    bool running = false;
    simulation_->ask<answer::State>(process, request::Read{process, false}, [&](const auto&) { running = true; });
    return running;
}

std::optional<std::string> TestCluster::why_parked(std::string_view process) {
    std::optional<std::string> reason;
    simulation_->ask<answer::State>(process, request::Read{process, false}, [&](const answer::State& state) {
        if (state.process.parked) reason = state.process.parked->reason;
    });
    return reason;
}

std::vector<std::string> TestCluster::logs(std::string_view process) {
    std::vector<std::string> texts;
    simulation_->ask<answer::Log>(process, request::ReadLog{process}, [&](const answer::Log& log) {
        for (const LogLine& line : log.lines) texts.push_back(line.text);
    });
    return texts;
}

void TestCluster::submit_encoded(std::string_view process, std::string_view message) {
    simulation_->submit(process, message, /*waits_for_reply=*/false);
}

std::optional<std::string> TestCluster::why_refused_encoded(std::string_view process, std::string_view message) {
    if (schema::Problem problem = simulation_->check_input(process, message)) return problem;
    const auto refusal = std::make_shared<std::optional<std::string>>();
    const auto on_answer = [refusal](const answer::Any& any) { *refusal = refusal_in(any); };
    simulation_->client.send(std::string(process), message, on_answer, /*waits_for_reply=*/false);
    run_until_saved();
    return *refusal;
}

std::string TestCluster::call_for_any_reply(std::string_view process, std::string_view message) {
    const auto result = simulation_->submit(process, message, /*waits_for_reply=*/true);
    simulation_->wait(fmt::format("{} to reply", process), [&] { return result->has_value(); });
    std::string reply = result->value_or("");
    if (simulation_->schema().find_message(schema::fingerprint_in(reply)) != nullptr) return reply;
    const std::optional<std::string> parked = why_parked(process);
    simulation_->fail(fmt::format("{} did not reply{}", process, parked ? ", and is parked: " + *parked : ""));
}

void TestCluster::serve_encoded(std::string_view service, std::uint32_t request_fingerprint, EncodedService answer) {
    const std::string name(service);
    simulation_->services[{name, request_fingerprint}] = std::move(answer);
    const auto serve = [name, &services = simulation_->services](const ServiceCall& call) -> sim::ServiceAnswer {
        const auto found = services.find({name, schema::fingerprint_in(call.request)});
        if (found == services.end()) return {};
        const ServiceAttempt attempt{std::string(call.to.substr(name.size())),
                                     fmt::format("{:016x}{:016x}", static_cast<std::uint64_t>(call.key.high),
                                                 static_cast<std::uint64_t>(call.key.low))};
        try {
            std::string reply = found->second(attempt, call.request);
            return {{reply.empty() ? CallOutcome::Kind::failed : CallOutcome::Kind::replied, std::move(reply)}};
        } catch (const ServiceRefusal& refusal) {
            return {{CallOutcome::Kind::refused, refusal.what()}};
        }
    };
    if (const auto refusal = simulation_->cluster.serve({.name = name}, serve)) simulation_->fail(*refusal);
}

std::string TestCluster::call_encoded(std::string_view process, std::string_view message,
                                      std::uint32_t reply_fingerprint) {
    const std::string reply = call_for_any_reply(process, message);
    if (schema::fingerprint_in(reply) == reply_fingerprint) return reply.substr(schema::fingerprint_size);
    const schema::Message& other = *simulation_->schema().find_message(schema::fingerprint_in(reply));
    simulation_->fail(fmt::format("{} replied with another type: {}", process, other.name));
}

void TestCluster::set_encoded_table(std::string_view name, std::string_view message) {
    if (simulation_->schema().find_table(name) == nullptr)
        simulation_->fail(schema::explain_unknown_table(simulation_->schema(), name));
    if (const auto refusal = simulation_->cluster.set_table(name, message)) simulation_->fail(*refusal);
}

std::string TestCluster::encoded_state(std::string_view process) {
    std::optional<std::string> bytes;
    simulation_->ask<answer::State>(process, request::Read{process},
                                    [&](const answer::State& state) { bytes = state.state; });
    if (!bytes) simulation_->fail(fmt::format("{} is not running", process));
    return *bytes;
}

// The subscription that the last answer opens is never renewed, so it lapses by itself.
std::vector<std::string> TestCluster::encoded_output(std::string_view process) {
    std::vector<std::string> records;
    RecordNumber after = 0;
    for (bool more = true; std::exchange(more, false);) {
        simulation_->ask<answer::Subscribed>(process, request::Subscribe{process, after}, [&](const auto& answer) {
            after = answer.after;
            for (wire::Reader reader(answer.records); !reader.done(); ++after) {
                records.push_back(reader.get<std::string>());
            }
            more = answer.more;
        });
    }
    return records;
}

void TestCluster::require_decoded(bool decoded, std::string_view type) const {
    if (!decoded) simulation_->fail(fmt::format("the process's answer is not a {}", type));
}

}  // namespace tandem
