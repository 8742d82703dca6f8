#include "script/receivers.hpp"

#include <charconv>
#include <tandem/asking.hpp>

namespace tandem::script {
namespace {

// Of a WaitingHandler, as package/own.d.ts declares it.
std::string_view journal_in(std::string_view saved) {
    detail::Input in(saved);
    in.take(in.varint());
    std::optional<Asker> asker;
    detail::get(in, asker);
    return in.take(in.varint());
}

}  // namespace

std::optional<std::int64_t> find_receiver(const Store& flows, std::string_view message) {
    constexpr std::string_view start = R"({"receives":{)";
    const std::string member = std::string("\"").append(message).append("\":");
    std::optional<std::int64_t> receiver;
    std::int64_t earliest = INT64_MAX;
    for (const auto& [key, saved] : flows.entries) {
        std::string_view receives = journal_in(saved);
        if (!receives.starts_with(start)) continue;
        receives = receives.substr(start.size(), receives.find('}') - start.size());
        const std::size_t place = receives.find(member);
        if (place == std::string_view::npos) continue;
        std::int64_t since = 0;
        std::from_chars(receives.data() + place + member.size(), receives.data() + receives.size(), since);
        if (since >= earliest) continue;
        earliest = since;
        receiver = key.number;
    }
    return receiver;
}

}  // namespace tandem::script
