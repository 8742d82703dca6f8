// The commands that change a cluster: its code, its boxes, its keys and its tokens. Each throws if it fails.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/cli/session.hpp"

namespace tandem::cli {

struct DeployOptions {
    std::vector<std::string> drops;
    bool only_check = false;
    bool shared_objects = false;
    bool same_numbers = false;
};
// These return once every shard has switched.
void deploy(Session& session, const std::filesystem::path& module, const DeployOptions& options);
void rollback(Session& session, const DeployOptions& options);

struct AddBoxOptions {
    std::string box;          // NAME=ADDRESS:PORT
    std::uint16_t nodes = 0;  // Zero: as on the other boxes.
    std::string zone;
};
// Needs the folder that `tandem init` wrote around the cluster file. Safe to run again after a failure.
void add_box(Session& session, const AddBoxOptions& options);
void drain_box(Session& session, const std::string& name, bool wait);
void split_shards(Session& session, std::uint32_t to);
// Without `backups`, as many execute as before.
void keep_ids_above(Session& session, std::uint64_t plain_id);
void set_spares(Session& session, unsigned spares, std::optional<unsigned> backups);
// `is_wiped` is the operator's word that nobody can have its files. The box may then have been removed already.
void remove_box(Session& session, const std::string& name, bool is_wiped);

// Asks at the terminal unless `confirmed`.
void recover(Session& session, const std::vector<std::string>& named, bool confirmed);

// One of three steps that replace every key. Needs the folder that `tandem init` wrote around the cluster file.
void rotate(Session& session);

struct TokenOptions {
    std::string name;
    std::string role;  // If it is empty: send for one with messages, a consumer, a priority or a rate, and else read.
    std::string prefix;
    std::optional<std::uint64_t> expires_in_seconds;
    std::vector<std::string> messages;
    std::string consumer;
    std::string as;  // The token whose producers it owns, if any.
    std::string priority;
    std::optional<std::uint32_t> rate;
};
void create_token(Session& session, const TokenOptions& options);
void list_tokens(Session& session);
void revoke_token(Session& session, const std::string& name);

}  // namespace tandem::cli
