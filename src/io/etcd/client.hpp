// Calls etcd's JSON gateway, and keeps its connections open for the next call.
// Every call ends by its time limit. A call without a reply may still have taken effect.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>
#include <functional>
#include <memory>

#include "base/os/fd.hpp"
#include "io/etcd/api.hpp"

namespace tandem::etcd {

// For use on the context's thread. Stop that thread before destroying this.
class Client {
public:
    struct Dialled {
        os::Fd socket;  // It may still be connecting. Empty if there is none to be had.
        boost::asio::ssl::context* tls = nullptr;
        std::string host = "etcd";  // Its certificate must name this.
    };
    struct Outcome {
        Reply reply;
        unsigned status = 0;  // Of HTTP. Zero if nothing answered.
        std::string failure;  // Why there is no reply, as a clause without its subject.
    };
    using Dial = std::function<Dialled(BoxId seat)>;

    Client(boost::asio::io_context& context, Dial dial);
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;
    ~Client();

    void call(BoxId seat, const Request& request, Duration limit, std::function<void(Reply)> done);
    void call_for_outcome(BoxId seat, const Request& request, Duration limit, std::function<void(Outcome)> done);
    void close_idle_connections();

private:
    struct Pool;
    class Call;
    std::unique_ptr<Pool> pool_;
};

}  // namespace tandem::etcd
