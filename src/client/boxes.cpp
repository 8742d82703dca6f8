#include "client/boxes.hpp"

#include <fmt/core.h>

#include <random>

namespace tandem::client {
namespace {

constexpr Duration pause_between_attempts = std::chrono::milliseconds(50);  // On one box.
constexpr Duration pause_between_standbys = std::chrono::milliseconds(500);
constexpr int most_doublings = 7;
constexpr Duration shortest_stay = std::chrono::seconds(2);  // After a move for room.
constexpr Duration time_for_names = std::chrono::milliseconds(250);
constexpr Duration look_interval_in_doubt = std::chrono::milliseconds(5);
constexpr std::size_t most_attempts_at_once = 8;

// Keeps the old address if the name server has none. With neither, the connection reports the cause.
void find_address(Target& target) {
    std::string failure;
    if (auto address = look_up(target, failure)) target.address = std::move(address);
}

}  // namespace

Boxes::Boxes(const Access& access, const ClientOptions& options, std::string producer)
    : token_(access.token),
      token_source_(access.token_source),
      producer_(std::move(producer)),
      silence_(options.silence),
      even_if_held_(options.even_if_held),
      patience_(silence_) {
    for (Target& target : targets_of(access)) {
        order_.push_back(boxes_.size());
        boxes_.push_back({std::move(target)});
    }
    std::shuffle(order_.begin(), order_.end(), std::random_device());
    if (options.first_endpoint) {
        std::iter_swap(order_.begin(), std::ranges::find(order_, *options.first_endpoint % order_.size()));
    }
    current_.box = order_.front();
    // Addresses are found now, because a name server that goes silent later must not hold up a client that has a box.
    const Instant deadline = steady_now() + time_for_names;
    for (const std::size_t box : order_) {
        if (steady_now() < deadline) find_address(boxes_[box].target);
    }
}

Boxes::Change Boxes::tend(Instant now, bool is_awaited) {
    Change change;
    if (current() != nullptr) {
        history_ = current()->keep_to_history(history_);
        mark_ = std::max(mark_, current()->mark());
    }
    if (current() != nullptr && !current()->failure().empty()) leave(now, change);
    if (former_) hear_former(now);
    const Duration silence = awaited_silence(is_awaited);
    if (current() != nullptr) {
        patience_.note_silence(current()->take_broken_silence() - idle_silence_, now);
        idle_silence_ = current()->silence() - silence;
    }
    const Duration patience = patience_at(now);
    if (silence < Patience::ping_after(patience)) {
        is_searching_ = has_pinged_ = false;
        if (now >= next_look_) keep_one_standby(now, change);
        leave_if_robbed(now, change);
        return change;
    }
    is_searching_ = current() == nullptr || silence >= patience + current()->round_trip();
    hear_attempts(now, change);
    if (!std::exchange(has_pinged_, true)) ping_all();
    if (is_searching_) search(now, change);
    return change;
}

Duration Boxes::patience_at(Instant now) const {
    const auto misses_it = [&](const Attempt& attempt) { return attempt.connection->misses(*current()); };
    return current() != nullptr && std::ranges::any_of(attempts_, misses_it) ? silence_ : patience_.at(now);
}

// Endless if there is no connection.
Duration Boxes::awaited_silence(bool is_awaited) const {
    if (current() == nullptr) return Duration::max();
    const Duration silence = current()->silence();
    if (!is_awaited) return silence - std::min(silence, 2 * idle_client_heartbeat_interval);
    return silence - std::min(silence, idle_silence_);
}

void Boxes::hear_attempts(Instant now, Change& change) {
    for (Attempt& attempt : attempts_) {
        Connection& connection = *attempt.connection;
        if (connection.receive(now, [](const auto&) {}) && connection.is_welcomed()) attempt.has_answered = true;
        history_ = connection.keep_to_history(history_);
        connection.send();
        if (!connection.failure().empty()) give_up(attempt, now, change);
    }
    std::erase_if(attempts_, [](const Attempt& attempt) { return !attempt.connection; });
}

void Boxes::hear_former(Instant now) {
    const bool heard = former_->receive(now, [](const auto&) {});
    if (heard) patience_.note_silence(former_->take_broken_silence() - former_idle_silence_, now);
    const Duration silence = former_->silence() - former_idle_silence_;
    if (heard || !former_->failure().empty() || silence >= Patience::doubt_until(patience_.at(now))) former_.reset();
}

bool Boxes::is_poor_standby(const Attempt& attempt) const {
    const Connection& standby = *attempt.connection;
    return current()->is_robbed() ? !standby.has_room() : standby.shares_zone_with(*current());
}

// A poor standby is kept until a better one has answered.
void Boxes::keep_one_standby(Instant now, Change& change) {
    next_look_ = now + client_heartbeat_interval;
    hear_attempts(now, change);
    const auto rank = [&](const Attempt& attempt) {
        return std::tuple(!attempt.connection->is_welcomed(), is_poor_standby(attempt), attempt.connection->silence());
    };
    if (!attempts_.empty()) std::iter_swap(attempts_.begin(), std::ranges::min_element(attempts_, {}, rank));
    const bool is_poor = !attempts_.empty() && attempts_[0].connection->is_welcomed() && is_poor_standby(attempts_[0]);
    if (!is_poor) poor_standbys_ = 0;
    if (attempts_.size() > 1 && (!is_poor || now >= next_standby_)) attempts_.resize(1);
    if ((!attempts_.empty() && !is_poor) || now < next_standby_) return;
    next_standby_ = now + pause_between_standbys * (1 << poor_standbys_);
    poor_standbys_ = is_poor ? std::min(poor_standbys_ + 1, most_doublings) : 0;
    start_attempt(now, change);
}

void Boxes::leave_if_robbed(Instant now, Change& change) {
    if (!current()->is_robbed() || now < stays_until_ || attempts_.empty()) return;
    const Connection& standby = *attempts_.front().connection;
    if (!standby.has_room() || standby.silence() > 2 * idle_client_heartbeat_interval) return;
    stays_until_ = now + shortest_stay;
    move_to(attempts_.begin(), now, change);
}

void Boxes::ping_all() {
    if (current() != nullptr) current()->ping();
    for (Attempt& attempt : attempts_) {
        attempt.has_answered = false;
        attempt.connection->ping();
    }
}

// A slow attempt is joined by the next and not replaced, so a link with a long round trip needs no tuning.
void Boxes::search(Instant now, Change& change) {
    const auto answered = std::ranges::find_if(attempts_, &Attempt::has_answered);
    if (answered == attempts_.end()) {
        const bool is_slow = attempts_.empty() || attempts_.back().connection->silence() >= patience_.at(now);
        // All that are silent may lie in one lost zone, so twice as many more are tried.
        const std::size_t more = is_slow ? std::clamp<std::size_t>(2 * attempts_.size(), 1, most_attempts_at_once) : 0;
        for (std::size_t started = 0; started < more; ++started) start_attempt(now, change);
        return;
    }
    move_to(answered, now, change);
}

void Boxes::move_to(std::vector<Attempt>::iterator attempt, Instant now, Change& change) {
    if (current() != nullptr) leave(now, change);
    current_ = std::move(*attempt);
    attempts_.erase(attempt);
    next_standby_ = std::min(next_standby_, now + pause_between_standbys);
    current()->show_mark(mark_);
    current()->take_broken_silence();  // It was idle.
    idle_silence_ = current()->silence();
    is_searching_ = has_pinged_ = false;
    change.joined = true;
}

bool Boxes::renew_token() try {
    if (token_source_) token_ = token_source_();
    return true;
} catch (const std::exception& error) {
    trouble_ = fmt::format("to get a token: {}", error.what());
    return false;
}

void Boxes::start_attempt(Instant now, Change& change) {
    for (std::size_t turn = 0; turn < order_.size(); ++turn) {
        const std::size_t box = order_.front();
        order_.pop_front();
        order_.push_back(box);
        if (now < boxes_[box].next_attempt || std::ranges::count(attempts_, box, &Attempt::box) != 0) continue;
        // In a search a new connection to the same box may help, if it is the old one that is broken.
        if (!is_searching_ && (box == current_.box || !boxes_[box].target.address)) continue;
        if (is_searching_ && std::exchange(boxes_[box].may_have_moved, false)) find_address(boxes_[box].target);
        if (!renew_token()) {
            boxes_[box].next_attempt = now + pause_between_standbys;
            return;
        }
        Attempt attempt{box, std::make_unique<Connection>(boxes_[box].target, from_client::Hello{token_, producer_},
                                                          silence_, now, even_if_held_)};
        attempt.connection->keep_to_history(history_);
        attempt.connection->show_mark(mark_);
        attempt.connection->send();
        if (attempt.connection->failure().empty()) return attempts_.push_back(std::move(attempt));
        give_up(attempt, now, change);
    }
}

std::unique_ptr<Connection> Boxes::give_up(Attempt& attempt, Instant now, Change& change) {
    std::unique_ptr<Connection> connection = std::move(attempt.connection);
    Box& box = boxes_[attempt.box];
    box.next_attempt = now + pause_between_attempts;
    box.may_have_moved = true;
    trouble_ =
        fmt::format("{}: {}", box.target.url, connection->failure().empty() ? fell_silent : connection->failure());
    // A standby that is turned away matters only once it is needed.
    if (connection->is_turned_away() && is_searching_) change.refusal = trouble_;
    return connection;
}

void Boxes::leave(Instant now, Change& change) {
    is_searching_ = true;
    current()->abandon();
    former_ = give_up(current_, now, change);
    former_idle_silence_ = idle_silence_;
    change.left = true;
    ++moves_;
}

void Boxes::wait(Duration longest) {
    descriptors_.clear();
    if (current() != nullptr) descriptors_.push_back(current()->interest());
    if (!has_pinged_) return wait_for(descriptors_, std::min(longest, client_heartbeat_interval));
    for (const Attempt& attempt : attempts_) descriptors_.push_back(attempt.connection->interest());
    wait_for(descriptors_, std::min(longest, look_interval_in_doubt));
}

int Boxes::descriptor() const {
    const Connection* const likely =
        is_searching_ && !attempts_.empty() ? attempts_.back().connection.get() : current();
    return likely == nullptr ? -1 : likely->interest().fd;
}

std::string Boxes::describe() const {
    if (is_in_touch()) return boxes_[endpoint()].target.url + " is in touch, so see `tandem status`";
    if (!trouble_.empty()) return "last tried " + trouble_;
    return boxes_[endpoint()].target.url + " is silent, and no other box has answered";
}

}  // namespace tandem::client
