// A path in a bucket of S3, or of a store that speaks its protocol. libcurl signs the requests.
#pragma once

#include <functional>

#include "tools/cli/stores/object_store.hpp"

namespace tandem::cli {

inline bool names_a_bucket(std::string_view place) {
    return place.starts_with("s3://");
}

struct BucketAccess {
    std::string place;   // s3://BUCKET/PATH
    std::string url;     // The bucket's, with no slash at its end.
    std::string prefix;  // Of every key. It is empty, or ends with a slash.
    std::string region;
    std::string key_id;
    std::string secret;
    std::string session_token;
    std::string ca_file;  // Empty for the system's.
};

// `variable` gives one of the usual AWS_ variables, or nothing. Throws std::runtime_error if something is missing.
BucketAccess bucket_access(const std::string& place, std::string endpoint,
                           const std::function<std::string(const char*)>& variable);

// A request that fails in a way that may pass is made again, for as long as `patience`.
std::unique_ptr<ObjectStore> open_bucket(BucketAccess access, Duration patience);

// Where `open_place` would send its requests, with no password.
std::string url_of_bucket(const std::string& place, const std::string& endpoint);
// A bucket, with the variables of this program, or else a folder.
std::unique_ptr<ObjectStore> open_place(const std::string& place, const std::string& endpoint, Duration patience);

}  // namespace tandem::cli
