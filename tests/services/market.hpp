// The books of a service that pays once for each key, and notices a key with two bodies or a body with two keys.
#pragma once

#include <boost/json/parse.hpp>
#include <mutex>

#include "services/http_service.hpp"

namespace tandem::support {

class Market {
public:
    // Notes the request, whatever the answer will be.
    void see(const ServiceRequest& request) {
        const std::lock_guard lock(mutex_);
        ++attempts_;
        is_consistent_ &= body_of_key_.try_emplace(request.key, request.body).first->second == request.body;
        is_consistent_ &= key_of_body_.try_emplace(request.body, request.key).first->second == request.key;
    }

    ServiceResponse pay(const ServiceRequest& request) {
        see(request);
        const std::int64_t cents = boost::json::parse(request.body).at("cents").as_int64();
        return {200, R"({"id":{"of":[1]},"fee":2,"cents":)" + std::to_string(cents) + "}"};
    }

    [[nodiscard]] std::size_t keys() const {
        const std::lock_guard lock(mutex_);
        return body_of_key_.size();
    }
    [[nodiscard]] std::size_t attempts() const { return attempts_; }
    [[nodiscard]] bool is_consistent() const {
        const std::lock_guard lock(mutex_);
        return is_consistent_;
    }

private:
    mutable std::mutex mutex_;
    std::map<std::string, std::string> body_of_key_;
    std::map<std::string, std::string> key_of_body_;
    std::atomic<std::size_t> attempts_ = 0;
    bool is_consistent_ = true;
};

}  // namespace tandem::support
