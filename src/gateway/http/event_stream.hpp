// An endless answer of Server-Sent Events: its framing, its `alive` events, and its end when the box cannot serve or
// the token is revoked. A subclass supplies the events.
#pragma once

#include "gateway/http/exchange.hpp"

namespace tandem::gateway {

// The request's `keepalive` parameter. Throws a Refusal.
Duration keepalive_of(const Exchange& exchange);

class EventStream : public Session {
public:
    EventStream(Takeover takeover, const Exchange& exchange, Duration keepalive);

    // Takes the connection over and starts a `Stream`, which is given `arguments` after those above.
    template <class Stream, class... Arguments>
    static void open(Exchange& exchange, Arguments&&... arguments) {
        const Duration keepalive = keepalive_of(exchange);
        const std::shared_ptr<EventStream> stream = std::make_shared<Stream>(
            exchange.reply.take_over(), exchange, keepalive, std::forward<Arguments>(arguments)...);
        stream->connection().hand_over(stream);
        stream->begin();
    }

    void on_input(Buffer& input) final { input.clear(); }
    void on_alarm() final;
    void before_write() final;
    void on_cluster_change() final;
    [[nodiscard]] bool streams_to_person() const final { return token_.person != nullptr; }

protected:
    // Once, and only if the box is serving.
    virtual void start() = 0;
    // Whether to say `alive`: as far as this gateway can tell, a record emitted now would arrive.
    virtual bool is_in_touch() = 0;
    // Appends any field that an event with no position of its own must carry.
    virtual void repeat_position() {}

    // Append whole events here. The first use sends the headers.
    Buffer& events();
    // The client is to connect again.
    void end(std::string_view why);
    // Answers with the problem in place of the stream, or if that has begun, ends it with an event named `refused`.
    void refuse(const Refusal& refusal);
    [[nodiscard]] bool has_ended() const { return ended_; }
    [[nodiscard]] bool is_behind() const { return reader_is_behind(events_.size()); }
    [[nodiscard]] Services& services() const { return services_; }
    [[nodiscard]] const Grant& token() const { return token_; }

private:
    void begin();
    void expect_next_event();

    Services& services_;
    Grant token_;
    Duration keepalive_;
    std::string head_;  // Until it has been sent.
    Buffer events_;     // This turn's.
    bool chunked_;
    bool tells_history_;
    HistoryMark mark_ = 0;  // The latest that it has told.
    bool ended_ = false;
};

}  // namespace tandem::gateway
