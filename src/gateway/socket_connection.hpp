// One client's socket, plain or TLS. Its first byte decides which protocol's session it gets. Its memory is bounded: a
// client that does not read stops being read from.
#pragma once

#include <boost/asio/ssl/stream.hpp>

#include "gateway/client_port.hpp"
#include "gateway/client_watch.hpp"
#include "gateway/session.hpp"

namespace tandem::gateway {

class SocketConnection final : public Connection, public std::enable_shared_from_this<SocketConnection> {
public:
    // `tls` is null for a plain connection.
    SocketConnection(ClientPort& port, boost::asio::ip::tcp::socket socket, boost::asio::ssl::context* tls,
                     bool over_limit);

    void start(ClientPort::Connections::iterator place);
    void flush();
    void close();
    void on_cluster_change();
    void on_cut_off();
    [[nodiscard]] bool streams_to_person() const { return session_ && session_->streams_to_person(); }
    [[nodiscard]] bool is_idle() const;

    Buffer& output() override;
    [[nodiscard]] std::size_t unsent_bytes() const override { return output_.size() + sending_.size(); }
    [[nodiscard]] std::uint64_t bytes_taken() override;
    [[nodiscard]] bool is_over_limit() const override { return over_limit_; }
    void set_alarm(Instant at) override;
    IsWanted while_client_waits() override;
    void abandon_commands() override;
    [[nodiscard]] bool is_all_acknowledged() override;
    void call_after(Duration pause, std::function<void()> function) override;
    std::function<void()> pause_input() override;
    void hand_over(std::shared_ptr<Session> next) override;
    void finish() override;

private:
    enum class Stage : std::uint8_t {
        open,
        finishing,  // Sending what is left.
        lingering,  // Discarding input, because closing on unread bytes resets the connection and loses our last words.
        closed,
    };

    template <class... Results>
    auto then(void (SocketConnection::*step)(boost::system::error_code, Results...));
    void on_greeting(boost::system::error_code error);
    bool begin_handshake();
    void on_handshake(boost::system::error_code error);
    void read();
    void on_read(boost::system::error_code error, std::size_t count);
    void offer_input(bool even_none = false);
    void renew_spent_key();
    bool write_at_once();
    void on_written(boost::system::error_code error, std::size_t count);
    void wait_for_alarm();
    void on_timer(boost::system::error_code error);
    void await_last_bytes();
    void linger();
    void on_last_word(boost::system::error_code error);
    void end_session();

    ClientPort& port_;
    ClientPort::Connections::iterator place_;
    boost::asio::ip::tcp::socket socket_;
    std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_;
    boost::asio::steady_timer timer_;
    Instant alarm_;
    std::shared_ptr<Session> session_;
    std::shared_ptr<ClientWatch> watch_;  // Null until a command needs it.
    std::vector<char> chunk_;             // What a read fills. It grows for a client that sends a lot.
    Buffer input_;
    Buffer output_;
    Buffer sending_;
    std::uint64_t bytes_with_key_ = 0;  // In both directions.
    std::uint64_t bytes_written_ = 0;   // Before those of `sending_`.
    std::size_t written_of_sending_ = 0;
    std::uint64_t taken_at_alarm_ = 0;  // When a finishing connection last set one.
    Stage stage_ = Stage::open;
    bool over_limit_;
    bool is_paused_ = false;
    bool reading_ = false;
    bool is_tls_read_spent_ = false;  // After our goodbye it can only report an end, even if more is coming.
    bool input_ended_ = false;
    bool flush_due_ = false;
    bool timer_running_ = false;
};

}  // namespace tandem::gateway
