// The execution of one entry: the shard's state, and the ways out of it.
#pragma once

#include <span>
#include <stdexcept>

#include "runtime/held_state.hpp"
#include "runtime/pacing.hpp"
#include "runtime/shard_state.hpp"

namespace tandem::runtime {

// Sees what handlers do, for `tandem replay`.
class Observer {
public:
    enum class Effect : std::uint8_t { sent, emitted, replied, scheduled };

    Observer() = default;
    Observer(const Observer&) = delete;
    Observer& operator=(const Observer&) = delete;
    virtual ~Observer() = default;

    virtual void before_event(const Process& process, const Event& event) = 0;
    // `detail` is the receiver, the record's number or the delay.
    virtual void on_effect(const Process& process, Effect effect, std::string_view detail, ByteView message) = 0;
    virtual void after_event(const Process& process, bool exits) = 0;
    virtual void on_parked(const Process& process) = 0;
};

// What a node's shards share. Nothing in it lets one event affect another.
struct Workspace {
    explicit Workspace(const NodeOptions& options)
        : shard_count(options.shard_count),
          stopwatch(options.clock),
          chores{activity, options.distrusted},
          first_module(options.first_module),
          programs(options.modules, chores),
          spill(options.spill) {}

    std::uint32_t shard_count;
    Stopwatch stopwatch;
    Observer* observer = nullptr;
    Activity activity;
    Chores chores;
    Postbag postbag;
    Buffer encoded;       // An answer on its way out.
    Buffer reply;         // The running handler's, to a client.
    Buffer error;         // The running handler's exception.
    Buffer letter;        // The local letter being delivered, which its handler's sends must not move.
    Buffer converted;     // A message of another version.
    Buffer state;         // A state being audited or read.
    std::string refusal;  // Why the running handler's latest call was turned down.
    ModuleHash first_module;
    Programs programs;
    Spill spill;
    HeldState held_state;
};

// The first byte of an event::Note.
enum class NoteKind : std::uint8_t { digests, pace };

// User code failed. The shard's state is now useless, since the step ran in part.
class Fault : public std::runtime_error {
public:
    Fault(Step at, const std::string& reason) : std::runtime_error(reason), step(at) {}
    Step step;
};

struct Turn {
    ShardState& shard;
    Workspace& workspace;
    Buffer* outputs = nullptr;  // Null unless leading.
    std::span<const event::Park> parks;
    bool is_excused = false;        // Differing from the logged digests does not stop it.
    std::uint32_t steps = 0;        // Taken so far in this entry.
    std::int64_t budget = 0;        // How many more pieces of local work it may do.
    std::uint32_t lives_ended = 0;  // By exits and kills in this entry.
    bool ticked = false;
    bool killed = false;
    std::optional<Pace> new_pace;  // For the primary to propose.
    std::string excused_difference;

    [[nodiscard]] bool changed_census() const { return steps != 0 || killed; }

    // Null unless the next step is one that must not run. It then counts as taken.
    const event::Park* take_park() {
        for (const event::Park& park : parks) {
            if (park.step != Step{shard.position.index, steps}) continue;
            ++steps;
            shard.digests.count_park();
            return &park;
        }
        return nullptr;
    }

    [[nodiscard]] ShardId shard_of(std::string_view process) const {
        return tandem::shard_of(process, workspace.shard_count);
    }

    template <class Letter>
    void post(const Letter& letter, ShardId to) {
        if (to == shard.id) return wire::put_frame<letter::Any>(shard.local.letters, letter);
        workspace.postbag.add(to, letter);
    }
    template <class Letter>
    void post(const Letter& letter) {
        post(letter, shard_of(letter.to));
    }

    template <class Answer>
    void answer(Subscriber to, const Answer& answer) {
        if (outputs == nullptr) return;
        constexpr bool acknowledges =
            std::is_same_v<Answer, answer::Saved> || std::is_same_v<Answer, answer::Duplicate>;
        workspace.encoded.clear();
        wire::put_frame<answer::Any>(workspace.encoded, answer);
        wire::put_frame<output::Any>(*outputs,
                                     output::Answer{to.gateway, to.id, acknowledges, workspace.encoded.view()});
    }
};

// Takes the entry's next step, and for as long as it lives tells the node's signal handlers whose code is running.
class RunningStep {
public:
    RunningStep(Turn& turn, std::string_view process, std::string_view doing) : activity_(turn.workspace.activity) {
        activity_.step = {turn.shard.position.index, turn.steps++};
        activity_.process = process;
        activity_.doing = doing;
        activity_.state_bytes = 0;
        activity_.enter(Activity::Running::step);
    }
    RunningStep(const RunningStep&) = delete;
    RunningStep& operator=(const RunningStep&) = delete;
    ~RunningStep() { activity_.enter(Activity::Running::runtime); }

    [[noreturn]] void fail(std::string_view how) const {
        throw Fault(activity_.step,
                    std::string(activity_.process).append(" on ").append(activity_.doing).append(": ").append(how));
    }

private:
    Activity& activity_;
};

}  // namespace tandem::runtime
