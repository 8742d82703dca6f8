// `tandem service`, `tandem consumer` and `tandem bridge`. Each throws if it fails.
#pragma once

#include "tools/cli/session.hpp"

namespace tandem::cli {

struct ServiceOptions {
    std::string name;
    std::string url;
    std::filesystem::path header_file;
    std::filesystem::path ca_file;
    std::optional<std::uint64_t> at_once;
    std::optional<std::uint64_t> quota_bytes;
};
void set_service(Session& session, const ServiceOptions& options);
void list_services(Session& session);
void remove_service(Session& session, const std::string& name);

struct ConsumerOptions {
    std::string name;
    std::optional<std::string> prefix;  // Without it, the consumer must exist, and keeps its prefix and types.
    std::vector<std::string> types;
    std::optional<std::uint64_t> quota_bytes;
};
void set_consumer(Session& session, const ConsumerOptions& options);
void list_consumers(Session& session);
void delete_consumer(Session& session, const std::string& name);

// Replaces this program with `tandem-bridge`.
[[noreturn]] void become_bridge(const SessionOptions& session, std::vector<std::string> arguments);

}  // namespace tandem::cli
