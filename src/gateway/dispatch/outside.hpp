// The world of outside services, as a gateway sees it. The daemon's speaks HTTP, and the simulator has its own.
#pragma once

#include <functional>
#include <memory>

#include "cluster/map/service_place.hpp"
#include "protocol/service_requests.hpp"

namespace tandem {

// What came of one attempt.
struct CallOutcome {
    enum class Kind : std::uint8_t { replied, refused, failed };  // Only a call that has failed is tried again.

    Kind kind = Kind::failed;
    std::string text;  // The reply as the service gave it, or else the reason.
    Duration retry_after{};
};

class Outside {
public:
    struct Reply {
        std::string message;  // Empty if the text is no such reply.
        std::string problem;
    };

    virtual ~Outside() = default;

    // The services that any module has named. Their calls may outlast it, and only a caller has shards drop those.
    virtual std::vector<std::string> declared_services() = 0;
    // Calls `done` once, in a later turn of the gateway's thread. The attempt must not begin after `start_by`.
    virtual void attempt(const std::shared_ptr<const ServicePlace>& place, const ServiceCall& call, Instant start_by,
                         std::function<void(CallOutcome)> done) = 0;
    // The name of the request's struct.
    virtual std::string type_of(const ServiceCall& call) = 0;
    // As a message of that module. Empty if this box does not have the module yet.
    virtual std::optional<Reply> read_reply(const ServiceCall& call, std::string_view asker, ByteView text,
                                            ModuleHash module) = 0;
};

}  // namespace tandem
