// A step is one run of user code that has a place in the log, so that a Park can name it.
#pragma once

#include <stdexcept>

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// User code failed. The shard's state is now useless, since the step ran in part.
class Fault : public std::runtime_error {
public:
    Fault(Step at, std::string_view whose, const std::string& reason)
        : std::runtime_error(reason), step(at), process(whose) {}
    Step step;
    std::string process;
};

// Takes the entry's next step, and for as long as it lives tells the node's signal handlers whose code is running.
class RunningStep {
public:
    RunningStep(Turn& turn, std::string_view process, std::string_view doing)
        : RunningStep(turn, StepSubject{process}, doing) {}
    RunningStep(Turn& turn, const StepSubject& subject, std::string_view doing) : activity_(turn.workspace.activity) {
        activity_.step = turn.take_step(subject);
        activity_.process = subject.name;
        activity_.doing = doing;
        activity_.state_bytes = activity_.allocated_bytes = 0;
        activity_.enter(Activity::Running::step);
    }
    RunningStep(const RunningStep&) = delete;
    RunningStep& operator=(const RunningStep&) = delete;
    ~RunningStep() { activity_.enter(Activity::Running::runtime); }

    [[nodiscard]] std::string explain(std::string_view how) const {
        return std::string(activity_.process).append(" on ").append(activity_.doing).append(": ").append(how);
    }
    [[noreturn]] void fail(std::string_view how) const { throw Fault(activity_.step, activity_.process, explain(how)); }

private:
    Activity& activity_;
};

}  // namespace tandem::runtime
