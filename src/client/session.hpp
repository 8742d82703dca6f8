// Keeps a client attached to a gateway that answers, and passes frames between it and the inputs and queries.
#pragma once

#include "client/inputs.hpp"
#include "client/queries.hpp"

namespace tandem::client {

class Session {
public:
    Session(const Access& access, const ClientOptions& options);

    void submit(std::string_view process, const LocalType& type, ByteView message, Client::OnOutcome done);
    [[nodiscard]] bool has_room() const;
    void poll(Duration wait);
    // Polls until the condition holds. Throws ClientError when the client's patience runs out.
    void wait_until(const std::function<bool()>& condition);

    Catalogue& catalogue() { return catalogue_; }
    Inputs& inputs() { return inputs_; }
    Queries& queries() { return queries_; }
    [[nodiscard]] int descriptor() const { return connection_ ? connection_->interest().fd : -1; }
    [[nodiscard]] std::size_t endpoint() const { return order_[place_]; }
    [[nodiscard]] std::uint64_t moves() const { return moves_; }
    [[nodiscard]] const std::string& producer() const { return producer_; }

private:
    bool turn(Instant now);
    void connect(Instant now);
    void leave(Instant now);
    bool receive(Instant now);
    void on(const to_client::Welcome& frame);
    void on(const to_client::Goodbye& frame);
    void on(const to_client::Failed& frame);

    ClientOptions options_;
    std::vector<Target> targets_;
    std::string token_;
    std::string producer_;
    Catalogue catalogue_;
    Inputs inputs_{catalogue_};
    Queries queries_{catalogue_};

    std::optional<Connection> connection_;
    bool welcomed_ = false;
    std::vector<std::size_t> order_;  // Shuffled, so that a dead box's clients spread over the others.
    std::size_t place_ = 0;
    std::size_t failed_attempts_ = 0;
    std::uint64_t moves_ = 0;
    std::string trouble_;
    Instant next_attempt_;
    Instant next_retry_;

    std::uint64_t answers_ = 0;  // Those that ended a call.
    bool in_turn_ = false;
    std::exception_ptr thrown_;
};

}  // namespace tandem::client
