// Tells the story of one process as its shard's log is executed. Each line goes out as soon as it is known, so the
// last ones before a crash name the event.
#pragma once

#include <deque>

#include "runtime/execute/turn.hpp"
#include "tools/replay/replay.hpp"

// Called just before each of the process's events, for a debugger to break at.
extern "C" void tandem_replay_event(std::uint64_t number);

namespace tandem {

std::string json_string(std::string_view text);
// The name `admin` says nothing in most clusters, where all inputs have it.
bool is_worth_showing(ByteView caller, bool is_read_by_module);
std::string time_text(WallTime time);

class Narrator final : public runtime::Observer {
public:
    // It is silent until `begin` or `go_on`.
    Narrator(const ReplayOptions& options, runtime::ShardState& shard, runtime::Workspace& workspace,
             std::uint64_t earlier_events);

    [[nodiscard]] std::uint64_t events() const { return events_; }
    [[nodiscard]] std::uint64_t runs() const { return runs_; }  // Of the process's handlers, also in silence.
    [[nodiscard]] bool is_telling() const { return is_telling_; }
    [[nodiscard]] bool is_certain() const { return is_certain_; }

    void begin();
    void go_on() { is_telling_ = true; }
    // Whatever the process does from here on may never have happened.
    void doubt_the_rest() { known_until_ = known_until_.value_or(shard_.now); }
    // Tells of a switch to another module since the last call.
    void notice_deploy();
    // The last line. If the log ends here, nothing shows that the disk has all that happened until the time asked for.
    [[nodiscard]] std::string ending(bool log_ends) const;

    void before_event(const runtime::Process& process, const runtime::Event& event) override;
    void on_effect(const runtime::Process& process, Effect effect, std::string_view detail, ByteView message) override;
    void after_event(const runtime::Process& process, bool exits) override;
    void on_parked(const runtime::Process& process) override;
    void on_fate(const runtime::Process& process, Fate fate, ByteView message) override;

private:
    // What clients were told of the present event, by its transcript.
    struct Told {
        Effect effect{};
        ByteView content;  // A message, or the text of a refusal.
        friend bool operator==(const Told&, const Told&) = default;
    };

    // Whether to tell of what now happens to that process.
    bool attends_to(const runtime::Process& process);
    void read_transcript();
    void say_effect(Effect effect, std::string_view detail, ByteView message) const;
    void say_what_only_the_log_has(const runtime::Process& process);
    void say(std::string_view text, std::string_view kind, std::string_view json_members) const;
    [[nodiscard]] std::string line(std::string_view text, std::string_view kind, std::string_view json_members) const;
    [[nodiscard]] std::string state_line(std::string_view kind, std::string_view lead_in, WallTime time,
                                         std::string_view json_members = "") const;
    [[nodiscard]] std::string state_json(const runtime::Process* process) const;
    [[nodiscard]] std::string message_json(ByteView message) const;

    const ReplayOptions& options_;
    runtime::ShardState& shard_;
    runtime::Workspace& workspace_;
    const schema::Schema* numbering_ = nullptr;
    bool names_enumerators_;
    std::uint64_t events_;
    std::uint64_t runs_ = 0;
    bool is_telling_ = false;
    std::optional<WallTime> known_until_;  // Set once the rest of the log is in doubt.
    bool is_certain_ = true;
    const runtime::Program* program_ = nullptr;

    // Of the present event.
    runtime::Cause cause_{};
    std::string state_before_;                // As JSON.
    std::optional<std::deque<Told>> unsaid_;  // Empty if it has no transcript.
};

}  // namespace tandem
