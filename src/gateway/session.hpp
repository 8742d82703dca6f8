// The line between a client's socket and the protocol spoken on it. Everything happens on the gateway's thread, and a
// connection never calls its session from inside one of the session's own calls.
#pragma once

#include <exception>
#include <memory>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/wanted.hpp"
#include "gateway/limits.hpp"

namespace tandem::gateway {

class Session;

class Connection {
public:
    virtual ~Connection() = default;

    // What is appended goes out in one write, at the end of the turn.
    virtual Buffer& output() = 0;
    [[nodiscard]] virtual std::size_t unsent_bytes() const = 0;
    // About how much the client's machine has acknowledged. It changes for as long as the client reads.
    [[nodiscard]] virtual std::uint64_t bytes_taken() = 0;
    // It was accepted only to be told that the gateway has too many.
    [[nodiscard]] virtual bool is_over_limit() const = 0;
    // Replaces the earlier alarm. It may ring a few milliseconds early, together with other connections'.
    virtual void set_alarm(Instant at) = 0;
    // For a command: true until the client stops sending, the connection closes, or `abandon_commands` is called.
    virtual IsWanted while_client_waits() = 0;
    virtual void abandon_commands() = 0;
    // The client's machine has acknowledged all the output. It does not if the client has closed the connection.
    [[nodiscard]] virtual bool is_all_acknowledged() = 0;
    // The function is called even if the connection has closed by then.
    virtual void call_after(Duration pause, std::function<void()> function) = 0;
    // The session gets no input until the result is called, in a later turn, and is then offered it even if there is
    // none. An alarm that rings meanwhile closes the connection.
    [[nodiscard]] virtual std::function<void()> pause_input() = 0;
    virtual void hand_over(std::shared_ptr<Session> next) = 0;
    // Ends the session, sends what is left and closes.
    virtual void finish() = 0;
};

class Session {
public:
    explicit Session(Connection& connection) : connection_(&connection) {}
    virtual ~Session() = default;
    Session(const Session&) = delete;
    Session& operator=(const Session&) = delete;

    // Consumes what it can use. Called again after each write, and not at all while too much is unsent.
    virtual void on_input(Buffer& input) = 0;
    // The connection stops reading once this much is left unconsumed.
    [[nodiscard]] virtual std::size_t most_unread_bytes() const { return limits::unread_bytes; }
    virtual void on_alarm() = 0;
    // The last chance to add to this turn's write.
    virtual void before_write() {}
    virtual void on_all_sent() {}
    // The map has changed, or the box is out of touch.
    virtual void on_cluster_change() {}
    // The box has been out of touch for some time, so it may not have heard that the client has left.
    virtual void on_cut_off() {}
    // A client that has stopped sending is still answered.
    [[nodiscard]] virtual bool owes_answer() const { return false; }
    [[nodiscard]] virtual bool streams_to_person() const { return false; }
    // Closing it costs a legitimate client at most a reconnection.
    [[nodiscard]] virtual bool is_idle() const { return false; }

    // A session can outlive its connection, until its pending calls have ended.
    void detach() {
        on_detach();
        connection_ = nullptr;
    }

protected:
    virtual void on_detach() {}
    [[nodiscard]] bool attached() const { return connection_ != nullptr; }
    [[nodiscard]] Connection& connection() const { return *connection_; }
    // `gathered` is for this turn's write. The client has had no chance to read that, and pausing it costs a commit.
    [[nodiscard]] bool reader_is_behind(std::size_t gathered) const {
        const std::size_t unsent = connection_->unsent_bytes();
        return unsent > limits::unsent_bytes || unsent + gathered > limits::burst_bytes;
    }

    // The result ends the pause. It is given a refusal for `end_pause` to throw, or null.
    [[nodiscard]] std::function<void(std::exception_ptr)> pause() {
        refusal_ = std::make_shared<std::exception_ptr>();
        return [refusal = refusal_, resume = connection_->pause_input()](std::exception_ptr given) {
            *refusal = std::move(given);
            resume();
        };
    }
    // Returns whether a pause has just ended.
    bool end_pause() {
        const std::shared_ptr<std::exception_ptr> refusal = std::exchange(refusal_, nullptr);
        if (refusal && *refusal) std::rethrow_exception(*refusal);
        return refusal != nullptr;
    }

private:
    Connection* connection_;
    std::shared_ptr<std::exception_ptr> refusal_;  // Null unless it has paused.
};

}  // namespace tandem::gateway
