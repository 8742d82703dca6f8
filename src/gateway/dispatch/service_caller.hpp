// Makes the calls of all shards to one outside service, and gives each shard the answers. A call that it drops, or
// that dies with its box, is handed out again by its shard as long as the ask is open. Does no I/O.
//
// It starts an attempt only within a second of asking the shard for that call, and a shard's answer passes the gate.
// So a box that is cut off, or wakes from a pause, calls nobody. Only a shard that is slow time after time gets longer.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "gateway/dispatch/calls.hpp"
#include "gateway/dispatch/outside.hpp"

namespace tandem {

class ServiceCaller final : public Caller, public std::enable_shared_from_this<ServiceCaller> {
public:
    using Chores = std::vector<std::function<void()>>;

    // Its owner runs `at_next_tick`, even after it has stopped this caller.
    ServiceCaller(Calls& calls, Outside& outside, Chores& at_next_tick, std::string service)
        : calls_(calls), outside_(outside), at_next_tick_(at_next_tick), service_(std::move(service)) {}

    // With no place, it only has the shards drop the calls that have ended.
    void set_place(const ServicePlace* place);
    // The attempts that are under way still get their answers to their shards.
    void stop();
    // The shard has new calls, or its word of them may have been lost.
    void look_at(ShardId shard);
    void tick();
    [[nodiscard]] Duration tick_interval() const;

    // A tag is a shard.
    void on_answer(std::uint64_t tag, const answer::Any& answer) override;
    void on_failure(std::uint64_t shard, Failure failure) override;

private:
    class Job;

    struct FailedAttempt {
        wire::Fixed64 key{};
        std::string text;
        Instant told_until;
    };

    struct Source {
        std::deque<FailedAttempt> failures;
        // By key, the job whose turn it is. Asks that have one name have one key.
        boost::unordered_flat_map<wire::Fixed64, std::weak_ptr<Job>> under_way;
        Instant asked_at;
        std::array<Duration, 2> last_waits{};  // For its answers.
        Instant ask_again_at;
        std::uint32_t reserved = 0;  // Room for the calls that its answer may bring.
        bool is_asked = false;
        bool is_listed = false;  // In `having_calls_`.
        bool has_others = false;

        // For the calls that its answer brings.
        [[nodiscard]] Instant start_by() const;
    };

    // A failed attempt keeps its place among those at once for a while, which spares a service that is in trouble.
    struct Rest {
        Instant until;
        Instant keeps_place_until;
        std::shared_ptr<Job> job;
    };

    void end_rests(Instant now);
    void list(ShardId shard);
    std::string tell_failures(Source& source);
    void note_failure(const Job& job, Duration rest);
    void ask(ShardId shard, std::uint32_t most);
    void admit(Source& source, std::shared_ptr<Job> job);
    void advance();
    void finish(const std::shared_ptr<Job>& job, CallOutcome outcome);
    [[nodiscard]] std::size_t room() const;

    Calls& calls_;
    Outside& outside_;
    Chores& at_next_tick_;
    std::string service_;
    std::shared_ptr<const ServicePlace> place_;
    bool is_stopped_ = false;
    std::vector<Source> sources_;  // By shard.
    std::deque<ShardId> having_calls_;
    std::deque<std::shared_ptr<Job>> ready_;
    std::vector<Rest> resting_;
    std::vector<Rest> put_off_;  // These rest on without a place, since the service may be sound for other calls.
    std::deque<Instant> lately_ended_;  // A measure of how many calls to have ready.
    std::size_t attempts_ = 0;
    std::size_t reserved_ = 0;
    std::size_t unread_ = 0;  // Answers that wait for this box to get their shard's module.
    std::uint64_t failures_in_a_row_ = 0;
    std::string trouble_;
};

// Runs the callers that fall to one gateway. Each service falls to the box that leads a certain shard, so that it moves
// as quickly as a primary does, and so that one place can count the calls at once. Two callers at a time do no harm.
class ServiceCallers {
public:
    explicit ServiceCallers(Calls& calls) : calls_(calls) {}
    ServiceCallers(const ServiceCallers&) = delete;
    ServiceCallers& operator=(const ServiceCallers&) = delete;
    ~ServiceCallers();

    // Until this, it does nothing.
    void start(Endpoint self, Outside& outside);
    void on_calls_wait(const answer::CallsWait& news);
    // The shard has a new primary, or the link to that has broken.
    void recover(ShardId shard);
    void on_map();
    void tick();
    [[nodiscard]] std::optional<Duration> tick_interval() const;

private:
    [[nodiscard]] bool falls_here(std::string_view service) const;

    Calls& calls_;
    Endpoint self_;
    Outside* outside_ = nullptr;
    std::map<std::string, std::shared_ptr<ServiceCaller>, std::less<>> callers_;
    ServiceCaller::Chores at_next_tick_;
};

}  // namespace tandem
