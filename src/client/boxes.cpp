#include "client/boxes.hpp"

#include <fmt/core.h>

#include <random>

namespace tandem::client {
namespace {

constexpr Duration pause_between_attempts = std::chrono::milliseconds(50);  // On one box.

}  // namespace

Boxes::Boxes(const Access& access, const ClientOptions& options, std::string producer)
    : token_(access.token), producer_(std::move(producer)), silence_(options.silence), patience_(silence_) {
    for (Target& target : targets_of(access)) {
        order_.push_back(boxes_.size());
        boxes_.push_back({std::move(target)});
    }
    std::shuffle(order_.begin(), order_.end(), std::random_device());
    if (options.first_endpoint) {
        std::iter_swap(order_.begin(), std::ranges::find(order_, *options.first_endpoint % order_.size()));
    }
    current_.box = order_.front();
}

Boxes::Change Boxes::tend(Instant now) {
    Change change;
    if (current() != nullptr && !current()->failure().empty()) leave(now, change);
    if (current() != nullptr) patience_.note_silence(current()->take_broken_silence(), now);
    is_searching_ = current() == nullptr || current()->silence() >= patience_.at(now);
    if (is_searching_) hear_attempts(now, change);
    if (is_searching_) {
        start_attempts(now, change);
    } else {
        attempts_.clear();
    }
    return change;
}

void Boxes::hear_attempts(Instant now, Change& change) {
    for (Attempt& attempt : attempts_) {
        Connection& connection = *attempt.connection;
        connection.receive(now, [](const auto&) {});
        connection.send();
        if (!connection.failure().empty()) {
            give_up(attempt, now, change);
        } else if (connection.is_welcomed()) {
            if (current() != nullptr) leave(now, change);
            current_ = std::move(attempt);
            change.joined = true;
            is_searching_ = false;
            return;
        }
    }
    std::erase_if(attempts_, [](const Attempt& attempt) { return !attempt.connection; });
}

// A slow attempt is joined by the next and not replaced, so a link with a long round trip needs no tuning.
void Boxes::start_attempts(Instant now, Change& change) {
    for (std::size_t turn = 0; turn < order_.size(); ++turn) {
        if (!attempts_.empty() && attempts_.back().connection->silence() < patience_.at(now)) return;
        const std::size_t box = order_.front();
        order_.pop_front();
        order_.push_back(box);
        if (now < boxes_[box].next_attempt || std::ranges::count(attempts_, box, &Attempt::box) != 0) continue;
        Attempt attempt{box, std::make_unique<Connection>(boxes_[box].target, from_client::Hello{token_, producer_},
                                                          silence_, now)};
        attempt.connection->send();
        if (attempt.connection->failure().empty()) return attempts_.push_back(std::move(attempt));
        give_up(attempt, now, change);
    }
}

void Boxes::give_up(Attempt& attempt, Instant now, Change& change) {
    const std::unique_ptr<Connection> connection = std::move(attempt.connection);
    Box& box = boxes_[attempt.box];
    box.next_attempt = now + pause_between_attempts;
    trouble_ = fmt::format("{}: {}", box.target.url, connection->failure());
    if (connection->is_turned_away()) change.refusal = trouble_;
}

void Boxes::leave(Instant now, Change& change) {
    current()->abandon();
    give_up(current_, now, change);
    change.left = true;
    ++moves_;
}

void Boxes::wait(Duration longest) {
    descriptors_.clear();
    if (current() != nullptr) descriptors_.push_back(current()->interest());
    for (const Attempt& attempt : attempts_) descriptors_.push_back(attempt.connection->interest());
    wait_for(descriptors_, longest);
}

int Boxes::descriptor() const {
    const Connection* const likely = attempts_.empty() ? current() : attempts_.back().connection.get();
    return likely == nullptr ? -1 : likely->interest().fd;
}

std::string Boxes::describe() const {
    if (is_in_touch()) return boxes_[endpoint()].target.url + " is in touch, so see `tandem status`";
    if (!trouble_.empty()) return "last tried " + trouble_;
    return boxes_[endpoint()].target.url + " is silent, and no other box has answered";
}

}  // namespace tandem::client
