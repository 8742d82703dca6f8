// Calls to outside services as HTTP requests with JSON bodies. docs/services.md says what a service sees.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "gateway/dispatch/outside.hpp"
#include "gateway/outside/poster.hpp"
#include "gateway/services.hpp"

namespace tandem::gateway {

class HttpOutside final : public Outside {
public:
    explicit HttpOutside(Services& services) : services_(services) {}

    std::vector<std::string> declared_services() override;
    void attempt(const std::shared_ptr<const ServicePlace>& place, const ServiceCall& call, Instant start_by,
                 std::function<void(CallOutcome)> done) override;
    std::string type_of(const ServiceCall& call) override;
    std::optional<Reply> read_reply(const ServiceCall& call, std::string_view asker, ByteView text,
                                    ModuleHash module) override;

private:
    // Null if the asker can no longer take it.
    const schema::Message* reply_to(const ServiceCall& call, std::string_view asker, const schema::Schema& running);
    Poster& poster_for(const ServicePlace& place);
    void on_result(PostResult result);

    Services& services_;
    std::uint64_t last_id_ = 0;
    boost::unordered_flat_map<std::uint64_t, std::function<void(PostResult)>> awaited_;
    // By service, so that none can delay another, and by whether it has its own authorities, which a handle keeps.
    std::map<std::pair<std::string, bool>, Poster> posters_;
};

}  // namespace tandem::gateway
