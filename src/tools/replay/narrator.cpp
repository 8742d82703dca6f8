#include "tools/replay/narrator.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>

#include "module/schema/json.hpp"
#include "runtime/deploy/versions.hpp"
#include "tools/replay/changes.hpp"

[[gnu::noinline]] void tandem_replay_event(std::uint64_t number) {
    asm volatile("" : : "r"(number));  // Keeps the call and its argument from being optimised away.
}

namespace tandem {
namespace {

constexpr std::size_t longest_text = 400;
constexpr std::size_t most_changes_as_text = 20;

std::string shortened(std::string_view text) {
    if (text.size() <= longest_text) return std::string(text);
    return fmt::format("{}... ({} bytes)", text.substr(0, longest_text), text.size());
}

std::string state_json(const runtime::Process* process, const ReplayOptions& options) {
    if (process == nullptr || !process->instance) return "null";
    Buffer state;
    Buffer json;
    process->save_state(state);
    const runtime::ProcessType& type = process->instance.type();
    const schema::Schema& schema = type.program->schema();
    const auto problem = options.json ? value_to_json(schema, type.description->state, state.view(), json)
                                      : value_with_names(schema, type.description->state, state.view(), json);
    return problem ? json_string(*problem) : std::string(json.view());
}

}  // namespace

std::string json_string(std::string_view text) {
    Buffer json;
    schema::append_json_string(text, json);
    return std::string(json.view());
}

bool is_worth_showing(ByteView caller, bool is_read_by_module) {
    return !caller.empty() && (is_read_by_module || caller != input_note::ByAdmin::name);
}

std::string time_text(WallTime time) {
    const auto second = std::chrono::floor<std::chrono::seconds>(time);
    return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(second.time_since_epoch().count()), (time - second).count());
}

void Narrator::begin() {
    if (shard_.position == Position{}) return say_state("begin", "At the beginning");
    const WallTime time = std::max(shard_.now, options_.since.value_or(WallTime{}));
    say_state("begin", options_.at || options_.since ? "At " + time_text(time) : "In the latest snapshot");
}

void Narrator::notice_deploy() {
    const runtime::Program* const before = std::exchange(program_, shard_.program);
    if (before == nullptr || before == program_ || program_ == nullptr) return;
    const std::string time = time_text(shard_.now);
    const std::string module = fmt::format("{:016x}", static_cast<std::uint64_t>(program_->hash()));
    say(fmt::format("{} a deploy switches to the module {}", time, module), "deploy",
        fmt::format(R"("time":"{}","module":"{}")", time, module));
}

void Narrator::end(bool log_goes_on) {
    std::string lead_in = fmt::format("After {} event{}", events_, events_ == 1 ? "" : "s");
    if (options_.at) {
        lead_in +=
            log_goes_on ? ", at " + time_text(*options_.at) : ", where this log ends at " + time_text(shard_.now);
    }
    say_state("end", lead_in);
}

void Narrator::before_event(const runtime::Process& process, const runtime::Event& event) {
    if (process.name != options_.process) return;
    notice_deploy();
    constexpr std::array causes{"input", "message", "timer", "exit"};
    const std::string_view cause = causes.at(static_cast<std::size_t>(event.cause));
    const std::string time = time_text(shard_.now);
    const std::string message = message_json(event.message);
    const auto entry = static_cast<std::uint64_t>(shard_.position.index);
    const bool has_caller = event.cause == runtime::Cause::input && program_ != nullptr &&
                            is_worth_showing(event.sender, program_->schema().reads_caller());
    const bool has_sender = event.cause == runtime::Cause::message ||
                            (event.cause == runtime::Cause::timer && event.sender != process.name);
    const std::string from =
        has_caller || has_sender ? fmt::format(" {} {}", has_caller ? "by" : "from", event.sender) : "";
    ++events_;
    say(fmt::format("#{} {} entry {}: {}{} {}", events_, time, entry, cause, from, shortened(message)), "event",
        fmt::format(R"("number":{},"time":"{}","entry":{},"cause":"{}","sender":{},"message":{}{})", events_, time,
                    entry, cause, json_string(event.sending_process()), message,
                    has_caller ? R"(,"caller":)" + json_string(event.sender) : ""));
    state_before_ = state_json(&process, options_);
    tandem_replay_event(events_);
}

void Narrator::on_effect(const runtime::Process& process, Effect effect, std::string_view detail, ByteView message) {
    if (process.name != options_.process) return;
    const std::string json = message_json(message);
    const auto tell = [&](std::string_view kind, std::string_view words, std::string_view member) {
        say(fmt::format("    {}{} {}", words, detail, shortened(json)), kind,
            fmt::format(R"({}"message":{})", member, json));
    };
    switch (effect) {
        case Effect::sent:
            return tell("send", "sends to ", fmt::format(R"("to":{},)", json_string(detail)));
        case Effect::emitted:
            return tell("record", "emits record ", fmt::format(R"("number":{},)", detail));
        case Effect::replied:
            return tell("reply", "replies", "");
        case Effect::scheduled:
            return tell("timer", "sets a timer for ", fmt::format(R"("after":"{}",)", detail));
        case Effect::logged:
            return say(fmt::format("    logs {}", detail), "log", fmt::format(R"("text":{})", json_string(detail)));
        case Effect::refused:
            return say(fmt::format("    refuses: {}", detail), "refusal",
                       fmt::format(R"("text":{})", json_string(detail)));
    }
}

void Narrator::after_event(const runtime::Process& process, bool exits) {
    if (process.name != options_.process) return;
    std::vector<Change> changes = changes_between(state_before_, state_json(&process, options_));
    const std::size_t count = changes.size();
    if (!options_.json) changes.resize(std::min(count, most_changes_as_text));
    for (const auto& [path, before, after] : changes) {
        say(fmt::format("    {}: {} -> {}", path, shortened(before), shortened(after)), "change",
            fmt::format(R"("field":{},"before":{},"after":{})", json_string(path), before, after));
    }
    if (count > changes.size()) options_.say(fmt::format("    and {} more changes", count - changes.size()));
    if (exits) say("    exits", "exit", "");
}

void Narrator::on_parked(const runtime::Process& process) {
    if (process.name != options_.process) return;
    const std::string& reason = process.ties->parked.value().reason;
    const std::string time = time_text(shard_.now);
    say(fmt::format("{} parks: {}", time, reason.substr(0, reason.find('\n'))), "park",
        fmt::format(R"("time":"{}","reason":{})", time, json_string(reason)));
}

void Narrator::say(std::string_view text, std::string_view kind, std::string_view json_members) const {
    if (!options_.json) return options_.say(text);
    options_.say(fmt::format(R"({{"kind":"{}"{}{}}})", kind, json_members.empty() ? "" : ",", json_members));
}

void Narrator::say_state(std::string_view kind, std::string_view lead_in) const {
    const std::string state = state_json(shard_.processes.find(options_.process), options_);
    say(fmt::format("{}, {} is {}", lead_in, options_.process, state == "null" ? "not running" : shortened(state)),
        kind, fmt::format(R"("entry":{},"state":{})", static_cast<std::uint64_t>(shard_.position.index), state));
}

std::string Narrator::message_json(ByteView message) const {
    const runtime::Program* const program = program_knowing(shard_, programs_, schema::fingerprint_in(message));
    if (program == nullptr) return "null";
    Buffer json;
    const schema::Problem problem = options_.json ? message_to_json(program->schema(), message, json)
                                                  : message_with_names(program->schema(), message, json);
    return problem ? json_string(*problem) : std::string(json.view());
}

}  // namespace tandem
