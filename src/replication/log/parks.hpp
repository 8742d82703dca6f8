// The verdicts on failed handlers that one copy has seen in its log, and its own tries at steps that have failed.
#pragma once

#include <map>
#include <vector>

#include "protocol/node_frames.hpp"

namespace tandem {

class Parks {
public:
    struct Pending {
        LogIndex logged_at{};
        event::Park park;
        Generation given_to = 0;  // The load that has it already.
    };

    // The log.
    void read(const Entry& entry) {
        if (auto park = park_in(entry)) uncommitted_.push_back({entry.position.index, std::move(*park)});
    }
    void cut_after(LogIndex index) {
        std::erase_if(uncommitted_, [&](const Pending& pending) { return pending.logged_at > index; });
    }
    void forget_log() {
        uncommitted_.clear();
        verdicts_.clear();
    }
    // Passes each park that this commits to `take`.
    template <class Take>
    void commit_through(LogIndex index, Take&& take) {
        while (!uncommitted_.empty() && uncommitted_.front().logged_at <= index) {
            take(uncommitted_.front());
            latest_verdict_ = uncommitted_.front().logged_at;
            verdicts_.push_back(std::move(uncommitted_.front().park));
            uncommitted_.erase(uncommitted_.begin());
        }
    }
    void on_snapshot_saved(LogIndex index) {
        std::erase_if(verdicts_, [&](const event::Park& park) { return park.step.index <= index; });
        std::erase_if(retries_, [&](const auto& tried) { return tried.first.index <= index; });
    }

    [[nodiscard]] std::vector<Pending>& uncommitted() { return uncommitted_; }
    [[nodiscard]] const std::vector<Pending>& uncommitted() const { return uncommitted_; }
    // The committed parks of steps after the saved snapshot, and the last entry that had any.
    [[nodiscard]] const std::vector<event::Park>& verdicts() const { return verdicts_; }
    [[nodiscard]] LogIndex latest_verdict() const { return latest_verdict_; }

    // Counts one more try at the step. False if it has had enough of them.
    bool take_retry(Step step, Instant now) {
        constexpr std::chrono::milliseconds longest_retrying{1500};  // The whole shard waits meanwhile.
        auto& [count, since] = retries_.try_emplace(step, Retries{0, now}).first->second;
        return ++count <= most_retries && now - since <= longest_retrying;
    }
    void forbid_retries(Step step) { retries_[step].count = most_retries; }

private:
    static constexpr unsigned most_retries = 16;

    struct Retries {
        unsigned count = 0;
        Instant since;
    };

    std::vector<Pending> uncommitted_;
    std::vector<event::Park> verdicts_;
    LogIndex latest_verdict_{};
    std::map<Step, Retries> retries_;
};

}  // namespace tandem
