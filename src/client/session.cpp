#include "client/session.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace tandem::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration retry_interval = 10ms;
constexpr Duration pause_between_rounds = 50ms;
constexpr std::size_t largest_input = max_client_batch_bytes - 2 * Outbox::full_batch;

}  // namespace

Session::Session(const Access& access, const ClientOptions& options)
    : options_(options), targets_(targets_of(access)), token_(access.token), order_(targets_.size()) {
    std::random_device entropy;
    producer_ = fmt::format("client-{:08x}{:08x}{:08x}", entropy(), entropy(), entropy());
    std::iota(order_.begin(), order_.end(), 0);
    std::shuffle(order_.begin(), order_.end(), entropy);
    if (options.first_endpoint) {
        std::iter_swap(order_.begin(), std::ranges::find(order_, *options.first_endpoint % order_.size()));
    }
}

bool Session::has_room() const {
    return inputs_.size() == 0 || (inputs_.size() < options_.window && inputs_.bytes() < options_.window_bytes);
}

void Session::submit(std::string_view process, const LocalType& type, ByteView message, Client::OnOutcome done) {
    if (process.size() + message.size() > largest_input) {
        throw ClientError(fmt::format("an input of {} bytes is too large to send", process.size() + message.size()));
    }
    if (!has_room() && !in_turn_) wait_until([this] { return has_room(); });
    catalogue_.use(type, welcomed_ && connection_ ? &connection_->outbox() : nullptr);
    inputs_.add(process, message, std::move(done));
}

void Session::wait_until(const std::function<bool()>& condition) {
    Instant progressed = steady_now();
    while (!condition()) {
        const std::uint64_t before = answers_;
        poll(client_heartbeat_interval);
        if (answers_ != before) progressed = steady_now();
        if (steady_now() - progressed < options_.patience) continue;
        throw ClientError(fmt::format(
            "no answer for {} ms, so the outcome is unknown; {}", options_.patience.count(),
            welcomed_ ? targets_[endpoint()].url + " is in touch, so see `tandem status`" : "last tried " + trouble_));
    }
}

void Session::poll(Duration wait) {
    if (in_turn_) throw std::logic_error("a Client's callback must not poll or wait");
    const Instant start = steady_now();
    for (Instant now = start; !turn(now) && now - start < wait; now = steady_now()) {
        pollfd interest = connection_ ? connection_->interest() : pollfd{.fd = -1};
        const bool is_calm = welcomed_ && !inputs_.has_retries() && !queries_.has_retries();
        wait_for({&interest, 1}, std::min(wait - (now - start), is_calm ? 25ms : retry_interval));
    }
}

// Returns whether anything happened that the caller may be waiting for.
bool Session::turn(Instant now) {
    if (!connection_ && now >= next_attempt_) connect(now);
    in_turn_ = true;
    bool is_eventful = connection_ && receive(now);
    if (now >= next_retry_) {
        next_retry_ = now + retry_interval;
        const std::size_t before = inputs_.size();
        try {
            queries_.retry();
            inputs_.retry();
        } catch (...) {
            if (!thrown_) thrown_ = std::current_exception();
        }
        is_eventful = is_eventful || inputs_.size() != before;
    }
    in_turn_ = false;
    if (connection_) connection_->send();
    if (connection_ && !connection_->failure().empty()) leave(now);
    if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
    return is_eventful;
}

// Each round of the boxes that fails allows the next more time, in case the network is merely slow.
void Session::connect(Instant now) {
    constexpr std::size_t most_patient_round = 20;
    const auto round = static_cast<int>(std::min(failed_attempts_ / targets_.size(), most_patient_round));
    connection_.emplace(targets_[endpoint()], from_client::Hello{token_, producer_}, options_.silence * (1 + round),
                        now);
    connection_->send();
}

void Session::leave(Instant now) {
    trouble_ = fmt::format("{}: {}", targets_[endpoint()].url, connection_ ? connection_->failure() : "");
    if (std::exchange(welcomed_, false)) ++moves_;
    inputs_.detach();
    queries_.detach();
    connection_.reset();
    place_ = (place_ + 1) % order_.size();
    if (++failed_attempts_ % targets_.size() == 0) {
        next_attempt_ = now + pause_between_rounds;
    } else {
        connect(now);
    }
}

// An exception from a callback is kept until the frames behind it have been handled, so that none is lost.
bool Session::receive(Instant now) {
    const wire::Overloaded handle{[](const to_client::Heartbeat&) {},
                                  [](const to_client::Missed&) {},  // The next record's number shows it.
                                  [this](const to_client::Describe& frame) { catalogue_.learn(frame.schema); },
                                  [this](const to_client::Gap& frame) { inputs_.on_gap(frame.id, frame.expected); },
                                  [this](const to_client::Saved& frame) {
                                      ++answers_;
                                      inputs_.on_saved(frame.id, frame.reply);
                                  },
                                  [this](const to_client::Subscribed& frame) { queries_.on(frame); },
                                  [this](const to_client::Record& frame) { queries_.on(frame); },
                                  [this](const to_client::State& frame) { queries_.on(frame); },
                                  [this](const auto& frame) { on(frame); }};
    return connection_ && connection_->receive(now, [&](const auto& frame) {
        try {
            handle(frame);
        } catch (...) {
            if (!thrown_) thrown_ = std::current_exception();
        }
    });
}

void Session::on(const to_client::Welcome& /*frame*/) {
    if (std::exchange(welcomed_, true) || !connection_) return;
    failed_attempts_ = 0;
    connection_->allow_silence(options_.silence);
    catalogue_.attach(connection_->outbox());
    queries_.attach(connection_->outbox());
    inputs_.attach(connection_->outbox());
}

void Session::on(const to_client::Goodbye& frame) {
    if (connection_) connection_->fail(fmt::format("it said: {}", frame.detail));
    if (frame.fault == to_client::Fault::busy || frame.fault == to_client::Fault::unknown) return;
    throw ClientError(fmt::format("{} turned this client away: {}", targets_[endpoint()].url, frame.detail));
}

void Session::on(const to_client::Failed& frame) {
    if (frame.id >= Queries::first_id) return queries_.on(frame);
    if (frame.fault == to_client::Fault::refused) ++answers_;
    inputs_.on_failed(frame.id, frame.fault, frame.detail);
}

}  // namespace tandem::client
