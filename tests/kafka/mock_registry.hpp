// Stands for a schema registry, whose login is me:secret.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <boost/json.hpp>
#include <mutex>

#include "services/http_service.hpp"

namespace tandem::support {

class MockRegistry {
public:
    std::uint32_t add(const std::string& subject, const std::string& schema) {
        const std::lock_guard lock(mutex_);
        schemas_.emplace_back(subject, schema);
        return static_cast<std::uint32_t>(schemas_.size());
    }
    // Its subject and its text.
    std::pair<std::string, std::string> at(std::uint32_t id) {
        const std::lock_guard lock(mutex_);
        return id - 1 < schemas_.size() ? schemas_[id - 1] : std::pair<std::string, std::string>();
    }
    [[nodiscard]] const std::string& url() const { return service_.url(); }

    std::atomic<int> failures_to_come = 0;
    std::atomic<int> misses = 0;                             // Requests for an id that it lacks.
    std::function<bool(const std::string& schema)> refuses;  // As incompatible.

private:
    ServiceResponse answer(const ServiceRequest& request) {
        constexpr std::string_view by_id = "/schemas/ids/";
        constexpr std::string_view subjects = "/subjects/";
        if (request.authorization != "Basic bWU6c2VjcmV0") return {401, R"({"error_code":401})"};
        if (failures_to_come-- > 0) return {503};
        const std::string& target = request.target;
        if (target.starts_with(by_id)) {
            const std::string schema = at(static_cast<std::uint32_t>(std::stoul(target.substr(by_id.size())))).second;
            misses += schema.empty() ? 1 : 0;
            if (schema.empty()) return {404, R"({"error_code":40403})"};
            return {200, boost::json::serialize(boost::json::object{{"schema", schema}})};
        }
        if (!target.ends_with("/versions")) return {404, R"({"error_code":40401})"};
        const std::string subject = target.substr(subjects.size(), target.rfind('/') - subjects.size());
        const std::string schema(boost::json::parse(request.body).at("schema").as_string());
        if (refuses && refuses(schema)) return {409, R"({"error_code":409})"};
        return {200, fmt::format(R"({{"id":{}}})", add(subject, schema))};
    }

    std::mutex mutex_;
    std::vector<std::pair<std::string, std::string>> schemas_;
    HttpService service_{[this](const ServiceRequest& request) { return answer(request); }};
};

}  // namespace tandem::support
