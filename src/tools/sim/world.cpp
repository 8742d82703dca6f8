#include "tools/sim/world.hpp"

#include <algorithm>

namespace tandem::sim {

void Thread::post(Instant at, Job job) {
    if (stopped_) return;
    jobs_.push_back({at, ++posted_, std::move(job)});
    std::ranges::push_heap(jobs_, std::greater<>{});
    wake(at);
}

void Thread::post_soon(Job job) {
    // Whatever is posted while the thread is waking joins the same turn.
    if (last_soon_ <= world_.now())
        last_soon_ = world_.now() + world_.random().between(Duration(1), world_.wake_delay_);
    post(last_soon_, std::move(job));
}

void Thread::wake(Instant at) {
    at = std::max({at, paused_until_, world_.now()});
    if (stopped_ || at >= scheduled_) return;
    scheduled_ = at;
    world_.turns_.push({at, ++world_.scheduled_, this});
}

void Thread::pause_until(Instant end) {
    paused_until_ = end;
    scheduled_ = never;
    wake(end);
}

void Thread::stop() {
    stopped_ = true;
    scheduled_ = never;
    jobs_.clear();
}

void Thread::take_turn() {
    scheduled_ = world_.now();  // Keeps what is posted during the turn from scheduling another.
    begin_turn();
    while (!jobs_.empty() && jobs_.front().at <= world_.now()) {
        std::ranges::pop_heap(jobs_, std::greater<>{});
        const Job job = std::move(jobs_.back().job);
        jobs_.pop_back();
        job();
    }
    const Instant wanted = std::max(end_turn(), world_.now() + Duration(1));
    scheduled_ = never;
    wake(jobs_.empty() ? wanted : std::min(wanted, jobs_.front().at));
}

void World::run_until(Instant end) {
    while (!turns_.empty() && turns_.top().at <= end) {
        const Turn turn = turns_.top();
        turns_.pop();
        if (turn.thread->scheduled_ != turn.at) continue;
        now_ = turn.at;
        fingerprint_ = mix(fingerprint_, static_cast<std::uint64_t>(now_.time_since_epoch().count()));
        turn.thread->take_turn();
    }
    now_ = end;
}

std::string World::stamped(std::string_view line) const {
    return fmt::format("{:9.4f} s  {}", seconds(now_.time_since_epoch()), line);
}

void World::add_problem(std::string_view problem) {
    constexpr std::size_t most_kept = 10;
    trace("BROKEN: {}", problem);
    if (problems_.size() < most_kept) problems_.push_back(stamped(problem));
}

}  // namespace tandem::sim
