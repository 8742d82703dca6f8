#include "tools/replay/narrator.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>

#include "module/schema/json.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/state/envelope.hpp"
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

Narrator::Narrator(const ReplayOptions& options, runtime::ShardState& shard, runtime::Workspace& workspace,
                   std::uint64_t earlier_events)
    : options_(options),
      shard_(shard),
      workspace_(workspace),
      names_enumerators_(!options.json),
      events_(earlier_events) {
    if (!options.json || options.numbering == ModuleHash{}) return;
    try {
        numbering_ = &workspace.programs.get(options.numbering).schema();
    } catch (const std::exception&) {
        names_enumerators_ = true;  // This box has yet to get that module.
    }
}

void Narrator::begin() {
    go_on();
    if (shard_.position == Position{}) return options_.say(state_line("begin", "At the beginning", {}));
    const WallTime time = std::max(shard_.now, options_.since.value_or(WallTime{}));
    const std::string lead_in = options_.at || options_.since ? "At " + time_text(time) : "In the latest snapshot";
    options_.say(state_line("begin", lead_in, time));
}

bool Narrator::attends_to(const runtime::Process& process) {
    if (process.name() != options_.process) return false;
    if (known_until_ && std::exchange(is_certain_, false)) {
        const auto entry = static_cast<std::uint64_t>(shard_.position.index);
        const std::string time = time_text(shard_.now);
        say(fmt::format("{} UNCERTAIN: what follows may never have happened", time), "uncertain",
            fmt::format(R"("time":"{}","entry":{})", time, entry));
        options_.warn(
            fmt::format("nothing here shows that the log from entry {} on was committed. Another box of {} may know",
                        entry, process.name()));
    }
    return is_telling_;
}

void Narrator::notice_deploy() {
    const runtime::Program* const before = std::exchange(program_, shard_.program);
    if (!is_telling_ || before == nullptr || before == program_ || program_ == nullptr) return;
    const std::string time = time_text(shard_.now);
    const std::string module = fmt::format("{:016x}", static_cast<std::uint64_t>(program_->hash()));
    say(fmt::format("{} a deploy switches to the module {}", time, module), "deploy",
        fmt::format(R"("time":"{}","module":"{}")", time, module));
}

std::string Narrator::ending(bool log_ends) const {
    std::string lead_in = fmt::format("After {} event{}", events_, events_ == 1 ? "" : "s");
    // Entries that may never have been committed do not show that nothing happened to the process in their time.
    const WallTime reached = is_certain_ ? known_until_.value_or(shard_.now) : shard_.now;
    const WallTime time = log_ends ? reached : options_.at.value_or(reached);
    if (log_ends || options_.at) lead_in += (log_ends ? ", where this log ends at " : ", at ") + time_text(time);
    if (!is_certain_) lead_in += ", if all that happened";
    return state_line("end", lead_in, time,
                      fmt::format(R"("log_ends":{},"certain":{},)", log_ends || !options_.at, is_certain_));
}

void Narrator::read_transcript() {
    unsaid_.reset();
    const std::optional<ByteView> lines = workspace_.transcriber.logged_lines();
    if (!lines) return;
    std::deque<Told>& told = unsaid_.emplace();
    const wire::Overloaded read{
        [&](const runtime::line::Record& record) {
            told.push_back({Effect::emitted, record.message});
        },
        [&](const runtime::line::DeferredReply& later) {
            told.push_back({Effect::replied, later.message});
        },
        [&](const runtime::line::Reply& logged) {
            const std::optional<Notice> notice = unseal<Notice>(logged.reply);
            if (!notice) told.push_back({Effect::replied, logged.reply});
            if (notice && notice->kind == Notice::Kind::refused) told.push_back({Effect::refused, notice->text});
        },
        [](const auto& /*other*/) {},
    };
    wire::for_each_frame<runtime::line::Any>(*lines, read);
}

void Narrator::before_event(const runtime::Process& process, const runtime::Event& event) {
    runs_ += process.name() == options_.process ? 1 : 0;
    if (!attends_to(process)) return;
    cause_ = event.cause;
    read_transcript();
    notice_deploy();
    constexpr std::array causes{"input", "message", "timer", "exit", /*broadcast*/ "message"};
    // The runtime treats a service's answer as a timer's event, though it has a sender.
    const bool is_answer = event.cause == runtime::Cause::timer && event.sender != process.name();
    const std::string_view cause = is_answer ? "answer" : causes.at(static_cast<std::size_t>(event.cause));
    const std::string time = time_text(shard_.now);
    const std::string message = message_json(event.message);
    const auto entry = static_cast<std::uint64_t>(shard_.position.index);
    const bool has_caller = event.cause == runtime::Cause::input && program_ != nullptr &&
                            is_worth_showing(event.sender, program_->schema().reads_caller());
    const bool has_sender = event.is_from_process() || is_answer;
    const std::string from =
        has_caller || has_sender ? fmt::format(" {} {}", has_caller ? "by" : "from", event.sender) : "";
    ++events_;
    say(fmt::format("#{} {} entry {}: {}{} {}", events_, time, entry, cause, from, shortened(message)), "event",
        fmt::format(R"("number":{},"time":"{}","entry":{},"cause":"{}","sender":{},"message":{}{})", events_, time,
                    entry, cause, json_string(event.sending_process()), message,
                    has_caller ? R"(,"caller":)" + json_string(event.sender) : ""));
    state_before_ = state_json(&process);
    tandem_replay_event(events_);
}

void Narrator::on_effect(const runtime::Process& process, Effect effect, std::string_view detail, ByteView message) {
    if (!attends_to(process)) return;
    const bool refuses_input = effect == Effect::refused && cause_ == runtime::Cause::input;
    if (unsaid_ && (effect == Effect::emitted || effect == Effect::replied || refuses_input)) {
        const auto told = std::ranges::find(*unsaid_, Told{effect, refuses_input ? detail : message});
        if (told == unsaid_->end()) return;  // No client got it.
        unsaid_->erase(told);
    }
    say_effect(effect, detail, message);
}

void Narrator::say_what_only_the_log_has(const runtime::Process& process) {
    if (!unsaid_ || unsaid_->empty()) return;
    std::uint64_t record = process.latest_record();
    for (const auto& [effect, content] : *unsaid_) {
        if (effect == Effect::refused) {
            say_effect(effect, content, {});
        } else {
            say_effect(effect, effect == Effect::emitted ? std::to_string(++record) : "", content);
        }
    }
    say("    DIFFERS: run again, the handler tells clients something else", "differs", "");
    options_.warn(
        fmt::format("event {} runs otherwise than it did, so only its records and replies are sure", events_));
}

void Narrator::say_effect(Effect effect, std::string_view detail, ByteView message) const {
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
    if (!attends_to(process)) return;
    say_what_only_the_log_has(process);
    std::vector<Change> changes = changes_between(state_before_, state_json(&process));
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
    if (!attends_to(process)) return;
    const std::string& reason = process.ties->parked.value().reason;
    const std::string time = time_text(shard_.now);
    say(fmt::format("{} parks: {}", time, reason.substr(0, reason.find('\n'))), "park",
        fmt::format(R"("time":"{}","reason":{})", time, json_string(reason)));
}

void Narrator::on_fate(const runtime::Process& process, Fate fate, ByteView message) {
    if (!attends_to(process)) return;
    const std::string time = time_text(shard_.now);
    const auto tell = [&](std::string_view kind, std::string_view words, std::string_view members = "") {
        options_.say(state_line(kind, fmt::format("{} {}. Now", time, words), shard_.now, members));
    };
    switch (fate) {
        case Fate::killed:
            return tell("kill", "an operator kills it");
        case Fate::resumed:
            return tell("resume", "an operator resumes it");
        case Fate::restored:
            return tell("restore", "a restore loads it");
        case Fate::undone:
            return tell("undo", "that event is undone, and nothing of it has left");
        case Fate::skipped:
            const std::string json = message_json(runtime::opened(message));
            return tell("skip", "it skips " + shortened(json), fmt::format(R"("message":{},)", json));
    }
}

void Narrator::say(std::string_view text, std::string_view kind, std::string_view json_members) const {
    options_.say(line(text, kind, json_members));
}

std::string Narrator::line(std::string_view text, std::string_view kind, std::string_view json_members) const {
    if (!options_.json) return std::string(text);
    return fmt::format(R"({{"kind":"{}"{}{}}})", kind, json_members.empty() ? "" : ",", json_members);
}

std::string Narrator::state_line(std::string_view kind, std::string_view lead_in, WallTime time,
                                 std::string_view json_members) const {
    const std::string state = state_json(shard_.processes.find(options_.process));
    return line(
        fmt::format("{}, {} is {}", lead_in, options_.process, state == "null" ? "not running" : shortened(state)),
        kind,
        fmt::format(R"("time":{},{}"entry":{},"state":{})", time == WallTime{} ? "null" : json_string(time_text(time)),
                    json_members, static_cast<std::uint64_t>(shard_.position.index), state));
}

std::string Narrator::state_json(const runtime::Process* process) const {
    if (process == nullptr || !process->instance) return "null";
    Buffer state;
    Buffer json;
    process->save_state(state);
    const runtime::ProcessType& type = process->instance.type();
    const schema::Schema& schema = type.program->schema();
    const auto problem = names_enumerators_
                             ? value_with_names(schema, type.description->state, state.view(), json)
                             : value_to_json(schema, type.description->state, state.view(), json, numbering_);
    return problem ? json_string(*problem) : std::string(json.view());
}

std::string Narrator::message_json(ByteView message) const {
    const runtime::Program* const program =
        program_knowing(shard_, workspace_.programs, schema::fingerprint_in(message));
    if (program == nullptr) return "null";
    Buffer json;
    const schema::Problem problem = names_enumerators_ ? message_with_names(program->schema(), message, json)
                                                       : message_to_json(program->schema(), message, json, numbering_);
    return problem ? json_string(*problem) : std::string(json.view());
}

}  // namespace tandem
