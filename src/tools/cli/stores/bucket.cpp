#include "tools/cli/stores/bucket.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <atomic>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <csignal>
#include <sstream>

#include "base/os/local_path.hpp"
#include "gateway/outside/curl_library.hpp"
#include "tools/cli/backup/threads.hpp"
#include "tools/cli/moment.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;
using Xml = boost::property_tree::ptree;

// Empty if it is malformed.
Xml parse_xml(const std::string& text) {
    try {
        Xml xml;
        std::istringstream stream(text);
        boost::property_tree::read_xml(stream, xml);
        return xml;
    } catch (const boost::property_tree::ptree_error&) {
        return {};
    }
}

std::string sha256_text(ByteView bytes) {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    ::SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
    return fmt::format("{:02x}", fmt::join(digest, ""));
}

// A bucket that locks its objects takes none without this.
std::string md5_text(ByteView bytes) {
    std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
    unsigned size = 0;
    if (::EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, ::EVP_md5(), nullptr) != 1) return {};
    std::array<unsigned char, std::size_t{2} * EVP_MAX_MD_SIZE> text{};
    return {text.begin(), text.begin() + ::EVP_EncodeBlock(text.data(), digest.data(), static_cast<int>(size))};
}

std::string own_variable(const char* name) {
    const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets one.
    return value != nullptr ? value : "";
}

// It becomes part of a host's name, and must not be able to end that.
bool is_plain_word(std::string_view word) {
    return !word.empty() && std::ranges::all_of(word, boost::urls::unreserved_chars);
}

struct BucketAnswer {
    CURLcode code = CURLE_OK;
    long status = 0;
    std::string body;

    [[nodiscard]] bool is_ok() const { return code == CURLE_OK && status / 100 == 2; }
    [[nodiscard]] std::string error(const char* part) const {
        return parse_xml(body).get(std::string("Error.") + part, "");
    }
    [[nodiscard]] bool lacks_the_key() const {
        return code == CURLE_OK && status == 404 && error("Code") == "NoSuchKey";
    }
    [[nodiscard]] bool is_unimplemented() const { return status == 501 || error("Code") == "NotImplemented"; }
    [[nodiscard]] bool is_worth_repeating() const {
        if (code == CURLE_OK && status == 400) {  // These say that the body was held up or damaged on its way.
            constexpr std::array passing{"RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch"};
            return std::ranges::count(passing, error("Code")) != 0;
        }
        if (code == CURLE_OK)
            return status == 408 || status == 409 || status == 429 || (status >= 500 && !is_unimplemented());
        return code != CURLE_PEER_FAILED_VERIFICATION && code != CURLE_SSL_CACERT_BADFILE &&
               code != CURLE_URL_MALFORMAT;
    }
};

class Bucket final : public ObjectStore {
public:
    Bucket(BucketAccess access, Duration patience) : access_(std::move(access)), patience_(patience) {}

    [[nodiscard]] std::string name() const override { return access_.place; }

    void put(const std::string& key, ByteView bytes) override {
        const BucketAnswer answer = ask("PUT", path_of(key), bytes);
        if (answer.status == 403 || answer.status == 405) throw WriteDenied(explain(answer, "write to"));
        require_ok(answer, "write to");
    }

    std::optional<std::string> get(const std::string& key) override {
        BucketAnswer answer = ask("GET", path_of(key));
        if (answer.lacks_the_key()) return std::nullopt;
        require_ok(answer, "read from");
        return std::move(answer.body);
    }

    std::vector<Entry> list(const std::string& folder, std::string_view start) override {
        const std::string above = access_.prefix + folder;
        std::vector<Entry> entries;
        for (std::string page;;) {
            // Before its version 8.3, libcurl signs a query as it is, so this one is in the order that S3 signs.
            const BucketAnswer answer = ask("GET", fmt::format("/?{}delimiter=%2F&list-type=2&prefix={}", page,
                                                               encoded(above + std::string(start))));
            require_ok(answer, "list");
            const Xml listing = parse_xml(answer.body).get_child("ListBucketResult", {});
            if (listing.empty()) throw std::runtime_error(shown_url() + " does not answer as a bucket does");
            add_entries(listing, above, entries);
            if (listing.get("IsTruncated", "") != "true") return entries;
            page = "continuation-token=" + encoded(listing.get<std::string>("NextContinuationToken")) + "&";
        }
    }

    void remove(const std::string& key) override {
        if (const BucketAnswer answer = ask("DELETE", path_of(key)); !answer.lacks_the_key())
            require_ok(answer, "delete from");
        if (!key.ends_with('/') || !keeps_versions_) return;
        const BucketAnswer answer = remove_versions_in(key);
        if (answer.is_unimplemented()) return;  // Such a store, as Garage is, gives ids but keeps no version.
        // An operator may withhold that right, or lock the objects, on purpose.
        if (answer.status / 100 != 4 || answer.is_worth_repeating()) {
            require_ok(answer, "delete old versions from");
        } else {
            fmt::print(stderr,
                       "Deleted cuts stay in {} as old versions under {}, with any process that was erased: {}\n",
                       name(), key, answer.error("Message"));
        }
    }

private:
    // Returns a failure, if there is one. Each listing has only what is left, so it needs no marker.
    BucketAnswer remove_versions_in(const std::string& folder) {
        const std::string above = access_.prefix + folder;
        for (std::string earlier;;) {
            BucketAnswer listed = ask("GET", fmt::format("/?prefix={}&versions=", encoded(above)));
            if (!listed.is_ok()) return listed;
            const Xml listing = parse_xml(listed.body).get_child("ListVersionsResult", {});
            if (listing.empty() || std::exchange(earlier, listed.body) == listed.body)
                throw std::runtime_error(shown_url() + " does not list versions as a bucket does");
            // A marker hides its key's versions, so markers go only once no version is listed with them.
            const bool has_versions = listing.count("Version") != 0;
            std::optional<BucketAnswer> failed;
            for (const auto& [tag, part] : listing) {
                const std::string key = part.get("Key", "");
                if (!key.starts_with(above) || (has_versions && tag != "Version")) continue;
                BucketAnswer deleted =
                    ask("DELETE", fmt::format("{}?versionId={}", path_of(key.substr(access_.prefix.size())),
                                              encoded(part.get("VersionId", "null"))));
                if (!deleted.is_ok() && deleted.status != 404) failed = std::move(deleted);
                if (failed && failed->is_worth_repeating()) break;  // The store is away, and each would wait as long.
            }
            if (failed) return *failed;
            if (listing.get("IsTruncated", "") != "true" && (!has_versions || listing.count("DeleteMarker") == 0))
                return listed;
        }
    }

    static std::string encoded(const std::string& text) { return encode(text, boost::urls::unreserved_chars); }

    static std::string encode(const std::string& text, const auto& letters) {
        return boost::urls::encode(text, letters);
    }

    static void add_entries(const Xml& listing, const std::string& above, std::vector<Entry>& entries) {
        for (const auto& [tag, part] : listing) {
            const bool is_object = tag == "Contents";
            if (!is_object && tag != "CommonPrefixes") continue;
            auto key = part.get<std::string>(is_object ? "Key" : "Prefix");
            if (key.ends_with('/')) key.pop_back();
            if (!key.starts_with(above)) continue;  // A console makes an empty object for the folder itself.
            entries.push_back({key.substr(above.size()),
                               is_object ? parse_moment(part.get<std::string>("LastModified"), {}) : WallTime{}});
        }
    }

    static std::size_t take_body(char* bytes, std::size_t /*one*/, std::size_t count, void* body) {
        static_cast<std::string*>(body)->append(bytes, count);
        return count;
    }

    static std::size_t take_header(char* bytes, std::size_t /*one*/, std::size_t count, void* bucket) {
        const std::string_view line(bytes, count);
        if (boost::istarts_with(line, "x-amz-version-id:") || boost::istarts_with(line, "x-amz-delete-marker: true"))
            static_cast<Bucket*>(bucket)->keeps_versions_ = true;
        return count;
    }

    [[nodiscard]] std::string shown_url() const { return os::without_password(access_.url); }

    [[nodiscard]] std::string path_of(const std::string& key) const {
        return '/' + encode(access_.prefix + key, boost::urls::unreserved_chars + '/');
    }

    void require_ok(const BucketAnswer& answer, std::string_view deed) const {
        if (!answer.is_ok()) throw std::runtime_error(explain(answer, deed));
    }

    [[nodiscard]] std::string explain(const BucketAnswer& answer, std::string_view deed) const {
        std::string why = answer.code != CURLE_OK ? fmt::format("{}: {}", shown_url(), curl_.easy_strerror(answer.code))
                                                  : fmt::format("the store answered {} {}: {}", answer.status,
                                                                answer.error("Code"), answer.error("Message"));
        if (answer.status / 100 == 3)
            why += fmt::format(" Is the bucket in {}? If not, set AWS_REGION", access_.region);
        return fmt::format("cannot {} {}: {}", deed, name(), why);
    }

    BucketAnswer ask(const char* method, const std::string& target, std::optional<ByteView> body = std::nullopt) {
        const Instant deadline = steady_now() + patience_;
        for (Duration pause = 50ms;; pause = std::min<Duration>(2 * pause, 1s)) {
            BucketAnswer answer = ask_once(method, target, body);
            if (!answer.is_worth_repeating() || steady_now() + pause > deadline) return answer;
            std::this_thread::sleep_for(pause);
        }
    }

    BucketAnswer ask_once(const char* method, const std::string& target, std::optional<ByteView> body) {
        // The store checks this hash, so it takes no object that was changed or cut short on its way.
        std::vector<std::string> lines{"x-amz-content-sha256: " + sha256_text(body.value_or(""))};
        if (body) lines.emplace_back("Content-Type: application/octet-stream");
        if (const std::string md5 = body ? md5_text(*body) : ""; !md5.empty()) lines.push_back("Content-MD5: " + md5);
        if (!access_.session_token.empty()) lines.push_back("x-amz-security-token: " + access_.session_token);
        std::vector<curl_slist> headers(lines.size());
        for (std::size_t place = 0; place < lines.size(); ++place)
            headers[place] = {lines[place].data(), place + 1 < lines.size() ? &headers[place + 1] : nullptr};

        BucketAnswer answer;
        const std::shared_ptr<CURL> handle = handles_.borrow();
        const auto set = [&](CURLoption option, auto value) { curl_.easy_setopt(handle.get(), option, value); };
        curl_.easy_reset(handle.get());  // It keeps its connection.
        set(CURLOPT_URL, (access_.url + target).c_str());
        set(CURLOPT_CUSTOMREQUEST, method);
        set(CURLOPT_HTTPHEADER, headers.data());
        set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", access_.region).c_str());
        set(CURLOPT_USERNAME, access_.key_id.c_str());
        set(CURLOPT_PASSWORD, access_.secret.c_str());
        set(CURLOPT_USERAGENT, "tandem");
        set(CURLOPT_NOSIGNAL, 1L);
        // With HTTP/2, libcurl would end only the stream that timed out, and use a dead connection again.
        set(CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
        set(CURLOPT_CONNECTTIMEOUT, 5L);
        set(CURLOPT_LOW_SPEED_LIMIT, 1L);  // A request that moves nothing for 10 s is made again.
        set(CURLOPT_LOW_SPEED_TIME, 10L);
        set(CURLOPT_WRITEFUNCTION, &take_body);
        set(CURLOPT_WRITEDATA, &answer.body);
        set(CURLOPT_HEADERFUNCTION, &take_header);
        set(CURLOPT_HEADERDATA, this);
        if (!access_.ca_file.empty()) set(CURLOPT_CAINFO, access_.ca_file.c_str());
        if (body) {
            set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body->size()));
            set(CURLOPT_POSTFIELDS, body->empty() ? "" : body->data());
        }
        answer.code = curl_.easy_perform(handle.get());
        curl_.easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &answer.status);
        return answer;
    }

    const BucketAccess access_;
    const Duration patience_;
    std::atomic<bool> keeps_versions_ = false;  // Its answers tell, whereas asking would take another right.
    const gateway::CurlLibrary& curl_ = gateway::CurlLibrary::get();
    ConnectionPool<CURL> handles_{[this] { return std::shared_ptr<CURL>(curl_.easy_init(), curl_.easy_cleanup); }};
};

}  // namespace

BucketAccess bucket_access(const std::string& place, std::string endpoint,
                           const std::function<std::string(const char*)>& variable) {
    const auto either = [&](const char* first, const char* second) {
        return variable(variable(first).empty() ? second : first);
    };
    std::string path = place.substr(std::string_view("s3://").size());
    if (!path.ends_with('/')) path += '/';
    const std::string bucket = path.substr(0, path.find('/'));
    const auto has = [&](const char* part) { return ('/' + path).find(part) != std::string::npos; };
    if (!is_plain_word(bucket) || has("//") || has("/./") || has("/../"))
        throw std::runtime_error(os::without_password(place) + " is not of the form s3://BUCKET/PATH");

    BucketAccess access{.place = place,
                        .prefix = path.substr(bucket.size() + 1),
                        .region = either("AWS_REGION", "AWS_DEFAULT_REGION"),
                        .key_id = variable("AWS_ACCESS_KEY_ID"),
                        .secret = variable("AWS_SECRET_ACCESS_KEY"),
                        .session_token = variable("AWS_SESSION_TOKEN"),
                        .ca_file = variable("AWS_CA_BUNDLE")};
    if (access.key_id.empty() || access.secret.empty())
        throw std::runtime_error("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to reach " + place);
    if (access.region.empty()) access.region = "us-east-1";
    if (!is_plain_word(access.region)) throw std::runtime_error(access.region + " is no region");

    if (endpoint.empty()) endpoint = either("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    while (endpoint.ends_with('/')) endpoint.pop_back();
    if (endpoint.starts_with("https://") || endpoint.starts_with("http://")) {
        access.url = endpoint + '/' + bucket;
    } else if (!endpoint.empty()) {
        throw std::runtime_error("the endpoint " + os::without_password(endpoint) +
                                 " must begin with https:// or http://");
    } else if (bucket.find('.') != std::string::npos) {  // Amazon's certificate does not cover such a host.
        access.url = fmt::format("https://s3.{}.amazonaws.com/{}", access.region, bucket);
    } else {
        access.url = fmt::format("https://{}.s3.{}.amazonaws.com", bucket, access.region);
    }
    return access;
}

std::unique_ptr<ObjectStore> open_bucket(BucketAccess access, Duration patience) {
    std::signal(SIGPIPE, SIG_IGN);  // OpenSSL raises it if the store hangs up.
    return std::make_unique<Bucket>(std::move(access), patience);
}

std::string url_of_bucket(const std::string& place, const std::string& endpoint) {
    return os::without_password(bucket_access(place, endpoint, own_variable).url);
}

std::unique_ptr<ObjectStore> open_place(const std::string& place, const std::string& endpoint, Duration patience) {
    if (names_a_bucket(place)) return open_bucket(bucket_access(place, endpoint, own_variable), patience);
    if (!endpoint.empty())
        throw std::runtime_error("--endpoint is for s3://BUCKET/PATH, but " + place + " is a folder");
    return open_folder(place);
}

}  // namespace tandem::cli
