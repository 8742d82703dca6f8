// Posts JSON over HTTP on a thread of its own, over connections that it keeps open. It checks certificates, follows no
// redirection and uses no proxy, so a request and its secrets go only to the URL that was given.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/ids.hpp"
#include "base/os/mailbox.hpp"
#include "cluster/map/service_place.hpp"

namespace tandem::gateway {

struct Post {
    std::uint64_t id = 0;
    std::shared_ptr<const ServicePlace> place;  // For its headers and authorities.
    std::string url;
    std::string key_header;
    std::string body;
    Instant start_by;
    Duration patience{};
};

struct PostResult {
    std::uint64_t id = 0;
    long status = 0;   // Zero if there was no whole answer.
    std::string text;  // The body, or why there was no answer.
    bool is_too_large = false;
    Duration retry_after{};
};

inline bool asks_for_repeat(long status) {
    return status == 408 || status == 429 || status >= 500;
}

class Poster {
public:
    using OnResults = std::function<void(std::vector<PostResult>)>;

    // `on_results` runs on the poster's thread.
    explicit Poster(OnResults on_results);
    Poster(const Poster&) = delete;
    Poster& operator=(const Poster&) = delete;
    // Gives up what is under way.
    ~Poster();

    void post(Post post) { posts_.post(std::move(post)); }

private:
    class Loop;

    void run();

    OnResults on_results_;
    os::Mailbox<Post> posts_;
    os::Doorbell stop_;
    std::thread thread_{[this] { run(); }};
};

}  // namespace tandem::gateway
