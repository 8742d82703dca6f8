#include "gateway/dispatch/settling.hpp"

#include "gateway/dispatch/fan_out.hpp"

namespace tandem::gateway {
namespace {

constexpr Duration longest_settling = std::chrono::seconds(10);

class Release : public std::enable_shared_from_this<Release> {
public:
    Release(Calls& calls, std::function<void(Settled)> done) : calls_(calls), done_(std::move(done)) {}

    void begin() { take(RestoreStep::check_settling, &Release::on_checked); }

private:
    // All must be settling before any is released, since a letter releases its receiver.
    void on_checked() {
        all_.was_settling ? take(RestoreStep::begin_settling, &Release::release_to_settle)
                          : take(RestoreStep::release, &Release::end);
    }

    void release_to_settle() {
        give_up_at_ = calls_.now() + longest_settling;
        take(RestoreStep::release, &Release::look);
    }

    void look() { take(RestoreStep::check_settling, &Release::on_looked); }

    // Shards answer at different moments. So all is quiet only if no shard has sent anything between two idle looks.
    void on_looked() {
        const std::optional<SendNumber> idle_at = all_.has_work ? std::nullopt : std::optional(all_.last_send);
        if (std::exchange(idle_at_, idle_at) == idle_at && idle_at) return end();
        if (calls_.now() < give_up_at_) return look();
        outcome_ = Settled::in_part;
        end();
    }

    void end() { take(RestoreStep::end_settling, &Release::report); }
    void report() { done_(outcome_); }

    void take(RestoreStep step, void (Release::*next)()) {
        all_ = {};
        const auto add = [this](ShardId /*shard*/, const answer::Any& answer) {
            was_refused_ |= std::holds_alternative<answer::Refused>(answer);
            const auto* const one = std::get_if<answer::Settling>(&answer);
            if (one == nullptr) return;
            all_ = {all_.was_settling || one->was_settling, all_.has_work || one->has_work,
                    all_.last_send + one->last_send};
        };
        ask_shards(calls_, every_shard(calls_), request::Restore{step}, add,
                   [self = shared_from_this(), next](const std::vector<ShardId>& silent) {
                       silent.empty() && !self->was_refused_ ? (*self.*next)() : self->done_(Settled::unknown);
                   });
    }

    Calls& calls_;
    std::function<void(Settled)> done_;
    answer::Settling all_;  // The latest step's answers together.
    std::optional<SendNumber> idle_at_;
    Instant give_up_at_;
    Settled outcome_ = Settled::wholly;
    bool was_refused_ = false;
};

}  // namespace

void release_and_settle(Calls& calls, std::function<void(Settled)> done) {
    std::make_shared<Release>(calls, std::move(done))->begin();
}

}  // namespace tandem::gateway
