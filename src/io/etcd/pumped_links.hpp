// One service's links, driven by a loop's thread. Each frame of `Family` that is sent leaves at the next `flush`.
#pragma once

#include <fcntl.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

#include "base/wire.hpp"
#include "io/etcd/loop.hpp"
#include "io/net/links.hpp"

namespace tandem {

template <class Family>
class PumpedLinks {
public:
    PumpedLinks(Loop& loop, net::Listener& listener, net::Service service)
        : links_(listener, service), ready_(loop.context(), ::fcntl(links_.fd(), F_DUPFD_CLOEXEC, 0)) {}

    // Calls `on_ready` whenever `poll` has work.
    void watch(std::function<void()> on_ready) {
        ready_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                          [this, on_ready = std::move(on_ready)](boost::system::error_code error) mutable {
                              if (error) return;
                              on_ready();
                              watch(std::move(on_ready));
                          });
    }
    void poll(net::LinkHandler& handler) { links_.poll(handler); }
    void send(BoxId to, const auto& frame) { wire::put_frame<Family>(links_.outbox({.box = to}), frame); }
    void flush() { links_.flush(); }
    [[nodiscard]] std::size_t backlog(BoxId to) const { return links_.backlog({.box = to}); }

private:
    net::Links links_;
    boost::asio::posix::stream_descriptor ready_;
};

}  // namespace tandem
