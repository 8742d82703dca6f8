// Tells the story of one process as its shard's log is executed. Each line goes out as soon as it is known, so the
// last ones before a crash name the event.
#pragma once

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
    Narrator(const ReplayOptions& options, runtime::ShardState& shard, runtime::Programs& programs,
             std::uint64_t earlier_events)
        : options_(options), shard_(shard), programs_(programs), events_(earlier_events) {}

    [[nodiscard]] std::uint64_t events() const { return events_; }

    void begin();
    // Tells of a switch to another module since the last call.
    void notice_deploy();
    // Unless the log goes on, nothing shows that the disk has all that happened until the time asked for.
    void end(bool log_goes_on);

    void before_event(const runtime::Process& process, const runtime::Event& event) override;
    void on_effect(const runtime::Process& process, Effect effect, std::string_view detail, ByteView message) override;
    void after_event(const runtime::Process& process, bool exits) override;
    void on_parked(const runtime::Process& process) override;

private:
    void say(std::string_view text, std::string_view kind, std::string_view json_members) const;
    void say_state(std::string_view kind, std::string_view lead_in) const;
    [[nodiscard]] std::string message_json(ByteView message) const;

    const ReplayOptions& options_;
    runtime::ShardState& shard_;
    runtime::Programs& programs_;
    std::uint64_t events_;
    const runtime::Program* program_ = nullptr;
    std::string state_before_;  // As JSON.
};

}  // namespace tandem
