// A client's turns: each passes frames between the box in use and the inputs and queries.
#pragma once

#include "client/boxes.hpp"
#include "client/consumers.hpp"
#include "client/inputs.hpp"
#include "client/queries.hpp"

namespace tandem::client {

class Session {
public:
    enum class Sending : std::uint8_t { when_due, at_once };

    Session(const Access& access, const ClientOptions& options);

    void submit(std::string_view process, const LocalType& type, ByteView message, ByteView key,
                Client::OnOutcome done);
    [[nodiscard]] bool has_room() const;
    // Both throw ClientError if the token is turned down, and leave every other failure in `failures`.
    void poll(Duration wait, Sending sending = Sending::when_due);
    // Polls until the condition holds. Throws a ClientError of the kind `doubt` when the client's patience runs out.
    void wait_until(const std::function<bool()>& condition, ClientError::Kind doubt);
    // For a call that will wait, before it has done anything. Once it has, another's failure would pass for its own.
    void throw_earlier_failure();
    // Throws std::logic_error from a callback.
    void require_no_callback() const;

    // It was made before a fork, and this is the child. Using it would repeat the parent's numbers on its sockets.
    [[nodiscard]] bool is_inherited() const;
    // One to take an inherited session's place. Throws ClientError if work is open, which would be dropped unseen.
    [[nodiscard]] std::unique_ptr<Session> start_afresh() const;

    [[nodiscard]] const Access& access() const { return access_; }
    [[nodiscard]] const ClientOptions& options() const { return options_; }
    Catalogue& catalogue() { return catalogue_; }
    Failures& failures() { return failures_; }
    Inputs& inputs() { return inputs_; }
    // What is then asked goes behind the inputs so far.
    Queries& queries() { return inputs_.add_staged(), queries_; }
    Consumers& consumers() { return inputs_.add_staged(), consumers_; }
    [[nodiscard]] const Boxes& boxes() const { return boxes_; }
    [[nodiscard]] const std::string& producer() const { return inputs_.latest_producer(); }

private:
    [[nodiscard]] bool is_awaiting() const { return inputs_.size() != 0 || !queries_.empty() || !consumers_.empty(); }
    bool turn(Instant now, Sending sending);
    void send_if_due(Connection& connection, Instant now, Sending sending);
    bool receive(Instant now);
    bool tend_boxes(Instant now);
    void on(const to_client::Failed& frame);

    Access access_;
    ClientOptions options_;
    std::uint64_t forks_;
    Catalogue catalogue_;
    Failures failures_;
    Inputs inputs_{catalogue_, failures_};
    Boxes boxes_;
    Queries queries_{catalogue_};
    Consumers consumers_{catalogue_};

    Batching batching_{options_.longest_hold};
    Instant held_until_;
    Instant next_retry_;
    std::uint64_t answers_ = 0;  // Those that ended a call.
    bool in_turn_ = false;
};

}  // namespace tandem::client
