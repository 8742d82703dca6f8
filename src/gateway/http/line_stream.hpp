// An answer in JSON Lines, as scans and queries give. Its last line says that it is whole, or why it is not. It ends
// early if the client stops reading or its token is revoked.
#pragma once

#include "gateway/http/exchange.hpp"
#include "query/part.hpp"

namespace tandem::gateway {

class LineStream : public Session {
public:
    LineStream(const Takeover& takeover, const Exchange& exchange);

    void on_input(Buffer& input) final { input.clear(); }
    // It rings each second, once the stream has begun.
    void on_alarm() override;
    void on_cluster_change() final;
    [[nodiscard]] bool streams_to_person() const final { return token_.person != nullptr; }
    [[nodiscard]] bool owes_answer() const final { return !has_ended_; }

protected:
    [[nodiscard]] bool is_open() const { return attached() && !has_ended_; }

    void begin();
    void send(ByteView lines);
    // The first call starts the watch on the client.
    void note_progress();
    virtual void on_progress() {}

    // These two do nothing unless it is open. Before `begin`, the second answers with a problem of that status.
    void end(std::uint64_t count, const query::WaitingInputs& waiting);
    void break_off(std::string_view why, Status status = Status::service_unavailable);

    Services& services_;
    const Grant token_;

private:
    void end_with(const std::string& last_line);

    const std::string head_;
    const bool chunked_;
    bool has_begun_ = false;
    bool has_ended_ = false;
    Instant give_up_at_;
    std::uint64_t bytes_taken_ = 0;  // At the last alarm.
};

}  // namespace tandem::gateway
