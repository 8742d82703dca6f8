#include "gateway/socket_connection.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <boost/asio/write.hpp>

#include "gateway/binary/binary_session.hpp"
#include "gateway/http/http_session.hpp"
#include "gateway/limits.hpp"
#include "protocol/client_frames.hpp"

namespace tandem::gateway {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr std::size_t first_chunk_bytes = 2048;
constexpr std::size_t largest_chunk_bytes = std::size_t{128} << 10U;
constexpr std::size_t small_write_bytes = std::size_t{16} << 10U;
constexpr std::size_t kept_buffer_bytes = std::size_t{1} << 20U;
constexpr std::uint64_t bytes_per_key = std::uint64_t{1} << 30U;
constexpr Duration linger_time = 2s;
// Alarms are rounded to this, so that thousands of them cost few wake-ups.
using AlarmGrain = std::chrono::duration<std::int64_t, std::centi>;

}  // namespace

SocketConnection::SocketConnection(ClientPort& port, asio::ip::tcp::socket socket, asio::ssl::context* tls,
                                   bool over_limit)
    : port_(port),
      socket_(std::move(socket)),
      timer_(socket_.get_executor()),
      chunk_(first_chunk_bytes),
      over_limit_(over_limit) {
    if (tls != nullptr) tls_.emplace(socket_, *tls);
}

// A completion handler that keeps the connection alive and begins a turn.
template <class... Results>
auto SocketConnection::then(void (SocketConnection::*step)(error_code, Results...)) {
    return [self = shared_from_this(), step](error_code error, Results... results) {
        if (self->stage_ == Stage::closed) return;
        self->port_.services().dispatcher.set_time(steady_now());
        (self.get()->*step)(error, results...);
    };
}

void SocketConnection::start(ClientPort::Connections::iterator place) {
    place_ = place;
    set_alarm(steady_now() + limits::greeting_time);
    if (tls_) return socket_.async_wait(asio::socket_base::wait_read, then(&SocketConnection::on_greeting));
    read();
}

void SocketConnection::on_greeting(error_code error) {
    if (error) return close();
    const auto begin = [weak = weak_from_this()] {
        const auto self = weak.lock();
        return self && self->begin_handshake();
    };
    port_.handshakes().add(begin, port_.services().now());
}

bool SocketConnection::begin_handshake() {
    if (stage_ == Stage::closed) return false;
    if (!ClientWatch(socket_.native_handle()).client_waits()) {
        close();
        return false;
    }
    port_.hurry();
    tls_->async_handshake(asio::ssl::stream_base::server, then(&SocketConnection::on_handshake));
    return true;
}

void SocketConnection::on_handshake(error_code error) {
    if (error) return close();
    read();
}

void SocketConnection::read() {
    if (reading_ || input_ended_ || (session_ && input_.size() >= session_->most_unread_bytes())) return;
    reading_ = true;
    if (tls_ && stage_ < Stage::lingering)
        return tls_->async_read_some(asio::buffer(chunk_), then(&SocketConnection::on_read));
    socket_.async_read_some(asio::buffer(chunk_), then(&SocketConnection::on_read));
}

void SocketConnection::on_read(error_code error, std::size_t count) {
    reading_ = false;
    if (std::exchange(is_tls_read_spent_, false)) return read();
    bytes_with_key_ += count;
    input_ended_ = error.failed();
    if (input_ended_) abandon_commands();
    if (error && (error != asio::error::eof || stage_ == Stage::lingering)) return close();
    if (stage_ != Stage::open) return read();
    input_.append({chunk_.data(), count});
    if (input_.size() >= largest_chunk_bytes) port_.hurry();
    if (count == chunk_.size() && count < largest_chunk_bytes) chunk_.resize(4 * count);
    if (!session_ && !input_.empty()) {
        const bool is_binary = input_.view().front() == client_preamble.front();
        session_ = (is_binary ? make_binary_session : make_http_session)(*this, port_.services());
    }
    offer_input();
}

void SocketConnection::offer_input(bool even_none) {
    const std::size_t offered = input_.size();
    if (even_none || (offered > 0 && !is_paused_ && unsent_bytes() <= limits::unsent_bytes)) {
        std::shared_ptr(session_)->on_input(input_);  // A copy, because it may hand the connection over.
        if (input_.empty() && offered > kept_buffer_bytes) input_ = Buffer();
    }
    if (input_ended_ && !is_paused_ && unsent_bytes() == 0 && !(session_ && session_->owes_answer())) return finish();
    read();
}

std::function<void()> SocketConnection::pause_input() {
    is_paused_ = true;
    return [weak = weak_from_this()] {
        const auto self = weak.lock();
        if (!self || self->stage_ != Stage::open) return;
        self->is_paused_ = false;
        self->offer_input(/*even_none=*/true);
    };
}

Buffer& SocketConnection::output() {
    if (!flush_due_) {
        flush_due_ = true;
        port_.flush_later(shared_from_this());
    }
    return output_;
}

void SocketConnection::flush() {
    if (session_ && stage_ != Stage::closed) session_->before_write();
    flush_due_ = false;
    if (stage_ == Stage::finishing) end_session();
    if (!sending_.empty() || stage_ >= Stage::lingering) return;
    if (output_.empty()) {
        if (stage_ == Stage::finishing) linger();
        return;
    }
    if (write_at_once()) return on_written({}, 0);
    sending_.swap(output_);
    if (sending_.size() >= largest_chunk_bytes) port_.hurry();
    bytes_with_key_ += sending_.size();
    renew_spent_key();
    const auto bytes = asio::buffer(sending_.view());
    // Asio would otherwise write 64 KiB at a time.
    const auto all = [this](error_code error, std::size_t sent) {
        written_of_sending_ = sent;
        return error ? 0 : kept_buffer_bytes;
    };
    if (tls_) return asio::async_write(*tls_, bytes, all, then(&SocketConnection::on_written));
    asio::async_write(socket_, bytes, all, then(&SocketConnection::on_written));
}

// TLS 1.3 limits what one key may encrypt, and OpenSSL does not count. Call only between writes.
void SocketConnection::renew_spent_key() {
    if (!tls_ || bytes_with_key_ < bytes_per_key || SSL_version(tls_->native_handle()) < TLS1_3_VERSION) return;
    if (SSL_key_update(tls_->native_handle(), SSL_KEY_UPDATE_REQUESTED) == 1) bytes_with_key_ = 0;
}

// Most writes are a record or a few answers, and cost less than a completion handler would. One that lets the session
// go on with its work still ends in a handler, so that other clients get their turns.
bool SocketConnection::write_at_once() {
    if (tls_ || !input_.empty() || output_.size() > small_write_bytes) return false;
    const ssize_t sent = ::send(socket_.native_handle(), output_.data(), output_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    const auto count = static_cast<std::size_t>(std::max<ssize_t>(sent, 0));
    bytes_written_ += count;
    output_.consume(count);
    return output_.empty();
}

void SocketConnection::on_written(error_code error, std::size_t count) {
    if (error) return close();
    sending_.clear();
    bytes_written_ += count;
    written_of_sending_ = 0;
    if (count > kept_buffer_bytes) sending_ = Buffer();
    if (!output_.empty() || stage_ == Stage::finishing) output();
    if (stage_ != Stage::open) return;
    if (output_.empty()) session_->on_all_sent();
    offer_input();
}

void SocketConnection::set_alarm(Instant at) {
    if (stage_ == Stage::closed) return;
    alarm_ = std::chrono::floor<AlarmGrain>(at);
    // Most alarms are pushed back before they ring. The timer is left to find that out, which saves resetting it.
    if (!timer_running_ || alarm_ < timer_.expiry()) wait_for_alarm();
}

void SocketConnection::wait_for_alarm() {
    timer_running_ = true;
    timer_.expires_at(alarm_);
    timer_.async_wait(then(&SocketConnection::on_timer));
}

void SocketConnection::on_timer(error_code error) {
    if (error) return;
    timer_running_ = false;
    if (port_.services().now() < alarm_) return wait_for_alarm();
    if (stage_ == Stage::finishing && bytes_taken() != taken_at_alarm_) return await_last_bytes();
    if (stage_ != Stage::open || !session_ || is_paused_) return close();
    session_->on_alarm();
}

IsWanted SocketConnection::while_client_waits() {
    if (input_ended_) return [] { return false; };
    if (!watch_) watch_ = std::make_shared<ClientWatch>(socket_.native_handle());
    return [watch = watch_] { return watch->client_waits(); };
}

void SocketConnection::abandon_commands() {
    if (watch_) std::exchange(watch_, nullptr)->end();
}

bool SocketConnection::is_all_acknowledged() {
    int in_flight = 0;
    return unsent_bytes() == 0 && ::ioctl(socket_.native_handle(), SIOCOUTQ, &in_flight) == 0 && in_flight == 0;
}

std::uint64_t SocketConnection::bytes_taken() {
    int in_flight = 0;
    ::ioctl(socket_.native_handle(), SIOCOUTQ, &in_flight);
    return bytes_written_ + written_of_sending_ - static_cast<std::uint64_t>(in_flight);
}

void SocketConnection::call_after(Duration pause, std::function<void()> function) {
    const auto timer = std::make_shared<asio::steady_timer>(socket_.get_executor(), pause);
    timer->async_wait([timer, &services = port_.services(), function = std::move(function)](error_code /*none*/) {
        services.dispatcher.set_time(steady_now());
        function();
    });
}

void SocketConnection::hand_over(std::shared_ptr<Session> next) {
    end_session();
    session_ = std::move(next);
}

void SocketConnection::finish() {
    if (stage_ != Stage::open) return;
    stage_ = Stage::finishing;
    abandon_commands();
    await_last_bytes();
    output();
}

void SocketConnection::await_last_bytes() {
    taken_at_alarm_ = bytes_taken();
    set_alarm(port_.services().now() + limits::transfer_time);
}

// Without TLS's own goodbye, a client cannot tell the end of an answer from a cut, and OpenSSL 3 reports an error.
void SocketConnection::linger() {
    stage_ = Stage::lingering;
    set_alarm(port_.services().now() + linger_time);
    input_ = Buffer();
    if (!tls_) return on_last_word({});
    SSL_set_shutdown(tls_->native_handle(), SSL_RECEIVED_SHUTDOWN);  // The client's need not be awaited.
    is_tls_read_spent_ = reading_;
    tls_->async_shutdown(then(&SocketConnection::on_last_word));
}

void SocketConnection::on_last_word(error_code error) {
    if (error || input_ended_) return close();
    socket_.shutdown(asio::socket_base::shutdown_send, error);
    read();
}

void SocketConnection::close() {
    if (std::exchange(stage_, Stage::closed) == Stage::closed) return;
    end_session();
    abandon_commands();
    error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
    port_.forget(place_);
}

void SocketConnection::end_session() {
    if (session_) std::exchange(session_, nullptr)->detach();
}

void SocketConnection::on_cluster_change() {
    if (session_ && stage_ == Stage::open) session_->on_cluster_change();
}

void SocketConnection::on_cut_off() {
    if (session_ && stage_ == Stage::open) session_->on_cut_off();
}

bool SocketConnection::is_idle() const {
    return !session_ || session_->is_idle();
}

}  // namespace tandem::gateway
