#include "gateway/dispatch/service_caller.hpp"

#include <set>

#include "base/protocol_11.hpp"
#include "cluster/map/branching.hpp"
#include "protocol/call_failures.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration call_is_fresh_for = 1s;
constexpr Duration longest_usual_wait = 10s;
constexpr Duration calls_kept_ready_for = 100ms;  // Several commits, so that a quick service never waits for one.
constexpr Duration room_reserved_for = 250ms;     // A shard that is stopped must not keep the others' calls out.
constexpr Duration ask_for_others_after = 200ms;
constexpr Duration ask_idle_shard_after = 5s;
constexpr Duration rest_while_all_fail = 1s;
constexpr Duration busy_tick_interval = 50ms;
constexpr Duration answer_offered_for = 180s;  // By then its shard could not tell it from a repeat.
constexpr Duration failure_told_for = 3s;      // After its rest. The shard has come round to the call by then.
constexpr std::size_t most_failures_told = 256;
constexpr std::size_t most_put_off = 4096;   // Each request to a shard lists its own.
constexpr std::size_t most_namesakes = 256;  // The shard hands the others out again, as if they had failed.

// Any call may then have been made in the part of the past that was undone.
bool has_gone_back(const Map& map) {
    return map.later.since_9.restore != RestoreStage::none || accepted_losses_in(map) != 0 ||
           map.since_10().start_on_copies != 0;
}

}  // namespace

// One call, from when its shard hands it out until the shard has the answer or the attempt has failed.
// Attempts with one key do not overlap, so the *namesakes* that are handed out meanwhile wait with it.
class ServiceCaller::Job final : public Caller, public std::enable_shared_from_this<Job> {
public:
    Job(std::shared_ptr<ServiceCaller> owner, ShardId shard, const KeptRecord& record, const answer::CallsTaken& taken)
        : owner_(std::move(owner)),
          shard_(shard),
          asker_(record.process),
          ask_(record.number),
          encoded_(record.message),
          call_(wire::Reader(encoded_).get<ServiceCall>()),
          since_(taken.since),
          module_(taken.module),
          start_by_(owner_->sources_[shard].start_by()) {}

    [[nodiscard]] const ServiceCall& call() const { return call_; }
    [[nodiscard]] ShardId shard() const { return shard_; }
    [[nodiscard]] Instant start_by() const { return start_by_; }

    void add_namesake(std::shared_ptr<Job> job) {
        if (namesakes_.size() < most_namesakes) namesakes_.push_back(std::move(job));
    }

    void answer(CallOutcome outcome) {
        if (outcome.kind == CallOutcome::Kind::refused && may_follow_an_attempt()) doubt_refusal(outcome.text);
        outcome_ = std::make_shared<const CallOutcome>(std::move(outcome));
        send_answer();
        // One with another body makes its own attempt, so that the service can refuse it.
        for (std::shared_ptr<Job>& job : std::exchange(namesakes_, {})) {
            if (job->call_.key.high == call_.key.high && job->call_.request == call_.request) {
                job->outcome_ = outcome_;
                job->send_answer();
            } else {
                namesakes_.push_back(std::move(job));
            }
        }
    }

    // If the call is still open, its shard will count a failure. Without an answer, so it will for the namesakes.
    void end() {
        Source& source = owner_->sources_[shard_];
        const auto turn = source.under_way.find(call_.key.low);
        if (turn == source.under_way.end() || turn->second.lock().get() != this) return;
        source.under_way.erase(turn);
        if (!outcome_ || owner_->is_stopped_ || namesakes_.empty()) return;
        for (std::shared_ptr<Job>& job : std::exchange(namesakes_, {})) owner_->admit(source, std::move(job));
        owner_->advance();
    }

    void on_answer(std::uint64_t /*tag*/, const answer::Any& answer) override {
        const auto* const modules = std::get_if<answer::Modules>(&answer);
        if (modules == nullptr) return end();
        module_ = modules->current;
        send_answer();
    }
    void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override { offer_again(); }

private:
    // A refusal speaks only of its own attempt.
    [[nodiscard]] bool may_follow_an_attempt() const {
        const auto has_failed = [](const std::shared_ptr<Job>& job) { return job->call_.failures != 0; };
        return call_.failures != 0 || std::ranges::any_of(namesakes_, has_failed) ||
               has_gone_back(*owner_->calls_.map());
    }

    // If the ask has timed out, the call is not made again, so this is the only copy of its answer.
    void offer_again() { owner_->calls_.now() < start_by_ + answer_offered_for ? send_answer() : end(); }

    void wait_for_module() {
        ++owner_->unread_;
        owner_->at_next_tick_.emplace_back([job = shared_from_this()] {
            --job->owner_->unread_;
            job->offer_again();
        });
    }

    void send_answer() {
        Outside& outside = owner_->outside_;
        const std::optional<Outside::Reply> reply = outcome_->kind == CallOutcome::Kind::replied
                                                        ? outside.read_reply(call_, asker_, outcome_->text, module_)
                                                        : Outside::Reply{.problem = outcome_->text};
        if (!reply) return wait_for_module();
        const std::string type = reply->message.empty() ? outside.type_of(call_) : std::string();
        Calls& calls = owner_->calls_;
        calls.call(calls.shard_of(asker_),
                   request::AnswerCall{asker_, ask_, call_.to, since_, module_, reply->message, type, reply->problem},
                   shared_from_this());
    }

    std::shared_ptr<ServiceCaller> owner_;
    ShardId shard_;
    std::string asker_;
    std::uint64_t ask_;
    std::string encoded_;
    ServiceCall call_;  // Points into `encoded_`.
    Stamp since_;
    ModuleHash module_;
    Instant start_by_;
    std::shared_ptr<const CallOutcome> outcome_;  // Null until the service has answered.
    std::vector<std::shared_ptr<Job>> namesakes_;
};

// Beside slow handlers every commit can take over a second, and no call would ever be fresh.
Instant ServiceCaller::Source::start_by() const {
    return asked_at + call_is_fresh_for + 3 * std::min(std::ranges::min(last_waits), longest_usual_wait);
}

void ServiceCaller::set_place(const ServicePlace* place) {
    if (place == nullptr ? !place_ : place_ && *place_ == *place) return;
    place_ = place == nullptr ? nullptr : std::make_shared<const ServicePlace>(*place);
    failures_in_a_row_ = 0;
    for (Rest& rest : resting_) rest.until = {};
    for (Rest& rest : put_off_) rest.until = {};
    for (Source& source : sources_) source.ask_again_at = {};  // Each shard must hear of the quota.
}

void ServiceCaller::stop() {
    is_stopped_ = true;
    ready_.clear();
    resting_.clear();
    put_off_.clear();
}

void ServiceCaller::look_at(ShardId shard) {
    if (shard >= sources_.size()) return;  // The next tick asks each shard that is new.
    list(shard);
    advance();
}

void ServiceCaller::list(ShardId shard) {
    if (!std::exchange(sources_[shard].is_listed, true)) having_calls_.push_back(shard);
}

void ServiceCaller::end_rests(Instant now) {
    const auto end_if_over = [&](const Rest& rest) {
        if (rest.until <= now) rest.job->end();
        return rest.until <= now;
    };
    std::erase_if(put_off_, end_if_over);
    std::erase_if(resting_, [&](const Rest& rest) {
        if (end_if_over(rest)) return true;
        if (now < rest.keeps_place_until || put_off_.size() == most_put_off) return false;
        put_off_.push_back(rest);
        return true;
    });
}

void ServiceCaller::tick() {
    const Instant now = calls_.now();
    end_rests(now);
    sources_.resize(calls_.shard_count());
    for (Source& source : sources_) {
        if (now - source.asked_at > room_reserved_for) reserved_ -= std::exchange(source.reserved, 0);
    }
    advance();
    for (ShardId shard = 0; shard < sources_.size(); ++shard) {
        if (!sources_[shard].is_asked && sources_[shard].ask_again_at <= now) ask(shard, 0);
    }
}

Duration ServiceCaller::tick_interval() const {
    const bool is_busy = attempts_ != 0 || !resting_.empty() || std::ranges::any_of(sources_, &Source::has_others);
    return is_busy ? busy_tick_interval : 1s;
}

std::string ServiceCaller::tell_failures(Source& source) {
    std::erase_if(source.failures, [&](const FailedAttempt& failed) { return failed.told_until < calls_.now(); });
    CallFailures failures{trouble_};
    for (const FailedAttempt& failed : source.failures) {
        if (failed.text != trouble_) failures.others.push_back({failed.key, failed.text});
    }
    return failures.others.empty() || calls_.map()->protocol < since::ended_asks ? trouble_ : seal(failures);
}

void ServiceCaller::note_failure(const Job& job, Duration rest) {
    std::deque<FailedAttempt>& failures = sources_[job.shard()].failures;
    std::erase_if(failures, [&](const FailedAttempt& failed) { return failed.key == job.call().key.low; });
    if (failures.size() == most_failures_told) failures.pop_front();
    failures.push_back({job.call().key.low, trouble_, calls_.now() + rest + failure_told_for});
}

void ServiceCaller::ask(ShardId shard, std::uint32_t most) {
    Source& source = sources_[shard];
    source.is_asked = true;
    source.asked_at = calls_.now();
    source.reserved = most;
    reserved_ += most;
    const std::string trouble = tell_failures(source);
    request::TakeCalls take{.service = service_,
                            .most = most,
                            .salt = wire::Fixed64{calls_.map()->origin},
                            .quota_bytes = place_ ? place_->quota_bytes : 0,
                            .trouble = trouble};
    take.under_way.reserve(source.under_way.size());
    for (const auto& [key, job] : source.under_way) take.under_way.push_back(key);
    std::ranges::sort(take.under_way);  // A hash table's order must not reach the log.
    calls_.call(shard, std::move(take), shared_from_this(), shard);
}

std::size_t ServiceCaller::room() const {
    const std::size_t wanted = place_ ? place_->at_once + lately_ended_.size() : 0;
    return wanted - std::min(wanted, attempts_ + resting_.size() + ready_.size() + reserved_ + unread_);
}

void ServiceCaller::admit(Source& source, std::shared_ptr<Job> job) {
    std::weak_ptr<Job>& turn = source.under_way[job->call().key.low];
    if (const std::shared_ptr<Job> first = turn.lock()) return first->add_namesake(std::move(job));
    turn = job;
    ready_.push_back(std::move(job));
}

void ServiceCaller::advance() {
    if (is_stopped_) return;
    const Instant now = calls_.now();
    while (!lately_ended_.empty() && now - lately_ended_.front() > calls_kept_ready_for) lately_ended_.pop_front();
    for (; !ready_.empty(); ready_.pop_front()) {
        const std::shared_ptr<Job>& job = ready_.front();
        if (!place_ || job->start_by() < now) {
            job->end();
            continue;
        }
        if (attempts_ + resting_.size() >= place_->at_once) break;
        ++attempts_;
        outside_.attempt(place_, job->call(), job->start_by(),
                         [this, job](CallOutcome outcome) { finish(job, std::move(outcome)); });
    }
    // Each request costs a commit, so a quick service's calls are taken in helpings of several.
    const std::size_t helping = 1 + lately_ended_.size() / std::max<std::size_t>(sources_.size(), 4);
    for (std::size_t turns = having_calls_.size(); turns > 0 && room() >= helping; --turns) {
        const ShardId shard = having_calls_.front();
        having_calls_.pop_front();
        sources_[shard].is_listed = false;
        if (sources_[shard].is_asked) {
            sources_[shard].ask_again_at = Instant::min();  // Its answer lists it again.
        } else {
            ask(shard, static_cast<std::uint32_t>(std::max(helping, room() / (turns + 1))));
        }
    }
}

void ServiceCaller::finish(const std::shared_ptr<Job>& job, CallOutcome outcome) {
    --attempts_;
    Duration rest{};
    if (outcome.kind == CallOutcome::Kind::failed) {
        trouble_ = std::move(outcome.text);
        const bool all_fail = place_ && ++failures_in_a_row_ > std::max<std::uint64_t>(place_->at_once, 32);
        rest = std::max(outcome.retry_after, all_fail ? rest_while_all_fail : Duration{});
        note_failure(*job, rest);
        if (rest == Duration{} || is_stopped_) {
            job->end();
        } else {
            resting_.push_back({calls_.now() + rest, calls_.now() + rest_while_all_fail, job});
        }
    } else {
        failures_in_a_row_ = 0;
        job->answer(std::move(outcome));
    }
    if (rest == Duration{}) lately_ended_.push_back(calls_.now());
    advance();
}

void ServiceCaller::on_answer(std::uint64_t tag, const answer::Any& answer) {
    const auto* const taken = std::get_if<answer::CallsTaken>(&answer);
    if (taken == nullptr) return on_failure(tag, Failure::busy);  // The cluster is held.
    if (is_stopped_) return;
    const auto shard = static_cast<ShardId>(tag);
    Source& source = sources_[shard];
    source.is_asked = false;
    reserved_ -= std::exchange(source.reserved, 0);
    for (wire::Reader in(taken->calls); !in.done();)
        admit(source, std::make_shared<Job>(shared_from_this(), shard, in.get<KeptRecord>(), *taken));
    source.last_waits = {source.last_waits.back(), calls_.now() - source.asked_at};
    if (taken->has_more || source.ask_again_at == Instant::min()) list(shard);
    source.has_others = taken->has_others;
    source.ask_again_at = calls_.now() + (taken->has_others ? ask_for_others_after : ask_idle_shard_after);
    advance();
}

void ServiceCaller::on_failure(std::uint64_t shard, Failure failure) {
    Source& source = sources_[shard];
    source.is_asked = false;
    source.ask_again_at = calls_.now() + (failure == Failure::split ? 0s : 1s);
    reserved_ -= std::exchange(source.reserved, 0);
}

void ServiceCallers::start(Endpoint self, Outside& outside) {
    self_ = self;
    outside_ = &outside;
}

bool ServiceCallers::falls_here(std::string_view service) const {
    const Map& map = *calls_.map();
    const auto shard = static_cast<ShardId>(hash64(service) % map.first_shard_count());
    return self_.lane == map.lane_of(shard) && calls_.primary(shard) == self_.box;
}

void ServiceCallers::on_map() {
    if (outside_ == nullptr || !calls_.map()) return;
    const std::vector<ServicePlace>& places = calls_.map()->later.since_9.services;
    std::set<std::string, std::less<>> names;
    for (std::string& name : outside_->declared_services()) names.insert(std::move(name));
    for (const ServicePlace& place : places) names.insert(place.name);
    std::erase_if(names, [&](const std::string& name) { return !falls_here(name); });
    std::erase_if(callers_, [&](const auto& named) {
        if (!names.contains(named.first)) named.second->stop();
        return !names.contains(named.first);
    });
    for (const std::string& name : names) {
        std::shared_ptr<ServiceCaller>& caller = callers_[name];
        if (!caller) caller = std::make_shared<ServiceCaller>(calls_, *outside_, at_next_tick_, name);
        const auto place = std::ranges::find(places, name, &ServicePlace::name);
        caller->set_place(place == places.end() ? nullptr : &*place);
        caller->tick();
    }
}

void ServiceCallers::on_calls_wait(const answer::CallsWait& news) {
    if (const auto found = callers_.find(news.service); found != callers_.end()) found->second->look_at(news.shard);
}

void ServiceCallers::recover(ShardId shard) {
    on_map();
    for (const auto& [name, caller] : callers_) caller->look_at(shard);
}

void ServiceCallers::tick() {
    for (const auto& chore : std::exchange(at_next_tick_, {})) chore();
    for (const auto& [name, caller] : callers_) caller->tick();
}

std::optional<Duration> ServiceCallers::tick_interval() const {
    if (!at_next_tick_.empty()) return busy_tick_interval;
    std::optional<Duration> soonest;
    for (const auto& [name, caller] : callers_)
        soonest = std::min(caller->tick_interval(), soonest.value_or(Duration::max()));
    return soonest;
}

ServiceCallers::~ServiceCallers() {
    for (const auto& [name, caller] : callers_) caller->stop();  // Each is kept alive by the jobs that it holds.
}

}  // namespace tandem
