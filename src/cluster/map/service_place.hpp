// Where an outside service is, and how it may be called.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tandem {

struct ServicePlace {
    std::string name;
    std::string url;
    std::vector<std::string> headers;  // Whole lines. They are secrets, which nothing may show or log.
    std::string ca;                    // In PEM. Empty for the system's authorities.
    std::uint64_t at_once = 32;
    std::uint64_t quota_bytes = std::uint64_t{256} << 20U;
    friend bool operator==(const ServicePlace&, const ServicePlace&) = default;
};

}  // namespace tandem
