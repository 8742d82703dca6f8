// A named thread that runs what is posted to it, in order, until it is stopped. What is left then is dropped.
// An exception that escapes from the work ends the host.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>

namespace tandem {

class Loop {
public:
    // An urgent thread, and any child that it starts, runs ahead of busy lanes and nodes, where the host may ask that.
    enum class Priority : std::uint8_t { normal, urgent };

    Loop(const char* name, Priority priority);
    Loop(const Loop&) = delete;
    Loop& operator=(const Loop&) = delete;
    ~Loop() { stop(); }

    // Waits for the work in hand. An owner calls this before it destroys anything that the work uses.
    void stop();
    void post(auto work) { boost::asio::post(context_, std::move(work)); }
    boost::asio::io_context& context() { return context_; }

private:
    boost::asio::io_context context_{1};
    std::thread thread_;
};

// Replaces whatever the timer was set to do.
void run_after(boost::asio::steady_timer& timer, std::chrono::nanoseconds delay, auto work) {
    timer.expires_after(delay);
    timer.async_wait([&timer, expiry = timer.expiry(), work = std::move(work)](boost::system::error_code error) {
        if (!error && timer.expiry() == expiry) work();
    });
}

}  // namespace tandem
