#include "client/session.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <mutex>

namespace tandem::client {
namespace {

using namespace std::chrono_literals;
using Kind = ClientError::Kind;

constexpr Duration retry_interval = 10ms;
constexpr std::size_t largest_input = max_client_batch_bytes - 2 * Outbox::full_batch;

// Those that this process descends from. Comparing process ids would cost each input a system call.
std::atomic<std::uint64_t> forks{0};

std::uint64_t count_forks() {
    static std::once_flag once;
    std::call_once(once, [] { ::pthread_atfork(nullptr, nullptr, [] { ++forks; }); });
    return forks;
}

}  // namespace

Session::Session(const Access& access, const ClientOptions& options)
    : access_(access), options_(options), forks_(count_forks()), boxes_(access, options, inputs_.first_producer()) {}

bool Session::is_inherited() const {
    return forks_ != forks;
}

std::unique_ptr<Session> Session::start_afresh() const {
    if (!is_awaiting() && !in_turn_) return std::make_unique<Session>(access_, options_);
    throw ClientError(
        "this Client had inputs or readers open at a fork, and they are the parent's: make a new Client in the child");
}

bool Session::has_room() const {
    return inputs_.size() == 0 || (inputs_.size() < options_.window && inputs_.bytes() < options_.window_bytes);
}

void Session::submit(std::string_view process, const LocalType& type, ByteView message, ByteView key,
                     Client::OnOutcome done) {
    if (const std::size_t bytes = process.size() + message.size() + key.size(); bytes > largest_input)
        throw ClientError(fmt::format("an input of {} bytes is too large to send", bytes));
    if (!has_room() && !in_turn_) {
        throw_earlier_failure();
        wait_until([this] { return has_room(); }, Kind::unavailable);
    }
    catalogue_.use(type, boxes_.current() == nullptr ? nullptr : &boxes_.current()->outbox());
    inputs_.stage(process, message, std::move(done), key);
}

void Session::require_no_callback() const {
    if (in_turn_) throw std::logic_error("a Client's callback must not poll or wait");
}

void Session::throw_earlier_failure() {
    require_no_callback();
    try {
        failures_.throw_oldest();
    } catch (const ClientError& error) {
        throw ClientError(fmt::format("this call did nothing, because of an earlier failure: {}", error.what()),
                          error.kind());
    }
}

void Session::wait_until(const std::function<bool()>& condition, Kind doubt) {
    Instant progressed = steady_now();
    while (!condition()) {
        const std::uint64_t before = answers_;
        poll(client_heartbeat_interval, Sending::at_once);
        if (answers_ != before) progressed = steady_now();
        if (steady_now() - progressed < options_.patience) continue;
        throw ClientError(fmt::format("no answer for {} ms{}; {}", options_.patience.count(),
                                      doubt == Kind::unknown ? ", so the outcome is unknown" : "", boxes_.describe()),
                          doubt);
    }
}

void Session::poll(Duration wait, Sending sending) {
    require_no_callback();
    const Instant start = steady_now();
    for (Instant now = start; !turn(now, sending) && now - start < wait; now = steady_now()) {
        const bool has_retries = inputs_.has_retries() || queries_.has_retries() || consumers_.has_retries();
        const Duration hold = held_until_ > now ? held_until_ - now : Duration::max();
        boxes_.wait(std::min({wait - (now - start), has_retries ? retry_interval : Duration::max(), hold}));
    }
}

// Returns whether anything happened that the caller may be waiting for.
bool Session::turn(Instant now, Sending sending) {
    inputs_.add_staged();
    in_turn_ = true;
    if (failures_.empty()) {
        queries_.resume();
        consumers_.resume();
    }
    bool is_eventful = receive(now);
    if (now >= next_retry_) {
        next_retry_ = now + retry_interval;
        const std::size_t before = inputs_.size();
        failures_.keep_any_from([&] {
            if (boxes_.current() != nullptr && consumers_.needs_another_box(now, options_.patience))
                boxes_.current()->fail("it has no room for another stream");
        });
        consumers_.retry();
        queries_.retry();
        inputs_.retry();
        is_eventful = is_eventful || inputs_.size() != before;
    }
    in_turn_ = false;
    inputs_.add_staged();
    if (boxes_.current() != nullptr) send_if_due(*boxes_.current(), now, sending);
    return tend_boxes(now) || is_eventful;
}

void Session::send_if_due(Connection& connection, Instant now, Sending sending) {
    const Batching::Queued& queued = connection.outbox().queued();
    held_until_ = batching_.hold_until(now, queued, answers_, inputs_.size());
    if (sending == Sending::at_once || queued.inputs == 0 || connection.is_blocked()) held_until_ = now;
    if (now < held_until_) return;
    if (queued.inputs != 0) batching_.on_sent(now);
    connection.send();
}

// Returns whether a box has welcomed the client.
bool Session::tend_boxes(Instant now) {
    const Boxes::Change change = boxes_.tend(now, is_awaiting());
    if (change.left) {
        inputs_.detach();
        queries_.detach();
        consumers_.detach();
    }
    if (change.joined) {
        Connection& connection = *boxes_.current();
        catalogue_.attach(connection.outbox());
        queries_.attach(connection.outbox());
        consumers_.attach(connection.outbox());
        inputs_.attach(connection.outbox());
        connection.send();
    }
    if (!change.refusal.empty()) {
        // Inputs that an earlier box had been sent may be applied all the same.
        const bool has_doubt = inputs_.has_sent_any();
        throw ClientError("this client was turned away by " + change.refusal, has_doubt ? Kind::unknown : Kind::denied);
    }
    return change.joined;
}

bool Session::receive(Instant now) {
    const wire::Overloaded handle{[](const to_client::Heartbeat&) {},
                                  // In a process's own stream, the next record's number shows it.
                                  [this](const to_client::Missed& frame) { consumers_.on(frame); },
                                  [this](const to_client::Describe& frame) { catalogue_.learn(frame.schema); },
                                  [this](const to_client::Gap& frame) { inputs_.on_gap(frame.id, frame.expected); },
                                  [this](const to_client::Saved& frame) {
                                      ++answers_;
                                      inputs_.on_saved(frame.id, frame.reply, frame.duplicate);
                                  },
                                  [this](const to_client::Uncompared& frame) { inputs_.on(frame); },
                                  [this](const to_client::Expired& frame) { inputs_.on(frame); },
                                  [this](const to_client::Credit& frame) { inputs_.on(frame); },
                                  [this](const to_client::Subscribed& frame) { queries_.on(frame); },
                                  [this](const to_client::Reset& frame) { queries_.on(frame); },
                                  [this](const to_client::NewEra& frame) { queries_.on(frame); },
                                  [this](const to_client::Record& frame) { queries_.on(frame); },
                                  [this](const to_client::State& frame) { queries_.on(frame); },
                                  [this](const to_client::Done& frame) {
                                      ++answers_;
                                      consumers_.on(frame);
                                  },
                                  [this](const to_client::Consuming& frame) { consumers_.on(frame); },
                                  [this](const to_client::Consumed& frame) { consumers_.on(frame); },
                                  [this](const to_client::Failed& frame) { on(frame); }};
    return boxes_.current() != nullptr &&
           boxes_.current()->receive(
               now, [&](const auto& frame) { failures_.keep_any_from([&] { handle(frame); }); },
               [this](ByteView frames) { inputs_.expect_answers(frames); });
}

void Session::on(const to_client::Failed& frame) {
    if (frame.id >= Consumers::first_id) return consumers_.on(frame);
    if (frame.id >= Queries::first_id) return queries_.on(frame);
    if (frame.fault != to_client::Fault::busy && frame.fault != to_client::Fault::unknown) ++answers_;
    inputs_.on_failed(frame.id, frame.fault, frame.detail);
}

}  // namespace tandem::client
