// The commands that work on a whole cluster's state at one cut.
#pragma once

#include "tools/cli/session.hpp"

namespace tandem::cli {

struct ExportOptions {
    std::string prefix;
    std::vector<std::string> fields;
    bool csv = false;
    bool allows_waiting = false;
};

struct QueryCommand {
    std::string sql;
    bool csv = false;
    bool allows_waiting = false;
};

struct BackupOptions {
    std::string place;  // A folder, or s3://BUCKET/PATH.
    std::string endpoint;
    std::string key_file;
    bool follow = false;
    bool erasures_only = false;
    std::uint64_t every_seconds = 5;
    std::uint64_t keep_seconds = 0;  // Zero keeps every cut.
    std::optional<std::string> at;   // For a restore.
};

void backup(Session& session, const BackupOptions& options);
void restore(Session& session, const BackupOptions& options);
void release(Session& session);
void export_states(Session& session, const ExportOptions& options);
void ask_and_print(Session& session, const QueryCommand& command);

}  // namespace tandem::cli
