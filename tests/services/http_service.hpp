// An HTTP service on loopback, for a cluster to call.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <thread>

#include "base/os/fd.hpp"
#include "io/config/box_config.hpp"

namespace tandem::support {

struct ServiceRequest {
    std::string target;
    std::string key;
    std::string authorization;
    std::string body;
};

struct ServiceResponse {
    int status = 200;  // Zero hangs up with no answer.
    std::string body;
    std::string headers;               // Whole lines.
    std::optional<std::string> bytes;  // In place of all the above. The connection then ends.
};

class HttpService {
public:
    // It runs on many threads at once.
    using Answer = std::function<ServiceResponse(const ServiceRequest&)>;

    // With keys, it speaks https.
    explicit HttpService(Answer answer, std::optional<Keys> keys = std::nullopt);
    HttpService(const HttpService&) = delete;
    HttpService& operator=(const HttpService&) = delete;
    ~HttpService();

    [[nodiscard]] const std::string& url() const { return url_; }

private:
    struct Connection {
        os::Fd socket;
        std::jthread thread;
    };

    void accept_all();
    void serve(int socket) const;

    Answer answer_;
    std::optional<Keys> keys_;
    os::Fd listener_;
    std::string url_;
    std::list<Connection> connections_;
    std::thread acceptor_;
};

}  // namespace tandem::support
