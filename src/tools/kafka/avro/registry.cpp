#include "tools/kafka/avro/registry.hpp"

#include <curl/curl.h>
#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace tandem::kafka::avro {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr std::size_t frame_bytes = 5;
constexpr std::size_t largest_answer = std::size_t{16} << 20U;
constexpr int no_such_schema = 40403;

struct Answer {
    long status = 0;
    std::string text;

    [[nodiscard]] json::object members() const {
        boost::system::error_code error;
        const json::value parsed = json::parse(text, error);
        return parsed.is_object() ? parsed.get_object() : json::object{};
    }
};

std::size_t take_bytes(char* bytes, std::size_t /*one*/, std::size_t count, void* answer) {
    std::string& text = static_cast<Answer*>(answer)->text;
    return text.append(bytes, count).size() <= largest_answer ? count : 0;
}

// With a body it is a POST. The status is 0 if no answer came.
Answer try_once(const RegistryPlace& place, const std::string& path, const std::string& body) {
    const std::unique_ptr<CURL, Destroyer<curl_easy_cleanup>> curl(curl_easy_init());
    const std::unique_ptr<curl_slist, Destroyer<curl_slist_free_all>> headers(
        curl_slist_append(nullptr, "Content-Type: application/vnd.schemaregistry.v1+json"));
    Answer answer;
    curl_easy_setopt(curl.get(), CURLOPT_URL, (place.url + path).c_str());
    curl_easy_setopt(curl.get(), CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(curl.get(), CURLOPT_TIMEOUT, 5L);
    curl_easy_setopt(curl.get(), CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(curl.get(), CURLOPT_WRITEFUNCTION, take_bytes);
    curl_easy_setopt(curl.get(), CURLOPT_WRITEDATA, &answer);
    if (!place.login.empty()) curl_easy_setopt(curl.get(), CURLOPT_USERPWD, place.login.c_str());
    if (!place.ca_file.empty()) curl_easy_setopt(curl.get(), CURLOPT_CAINFO, place.ca_file.c_str());
    if (!body.empty()) curl_easy_setopt(curl.get(), CURLOPT_POSTFIELDS, body.c_str());
    const CURLcode result = curl_easy_perform(curl.get());
    if (result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE || result == CURLE_URL_MALFORMAT)
        throw std::runtime_error(fmt::format("cannot reach the schema registry: {}", curl_easy_strerror(result)));
    if (result != CURLE_OK) return {0, curl_easy_strerror(result)};
    curl_easy_getinfo(curl.get(), CURLINFO_RESPONSE_CODE, &answer.status);
    return answer;
}

Answer ask(const RegistryPlace& place, const std::string& path, const std::string& body, const PatientClient& client) {
    for (bool has_logged = false;; client.pause(500ms)) {
        Answer answer = try_once(place, path, body);
        if (answer.status != 0 && answer.status != 408 && answer.status != 429 && answer.status < 500) return answer;
        if (!std::exchange(has_logged, true))
            log("Waiting for the schema registry: {}",
                answer.status == 0 ? answer.text : std::to_string(answer.status));
    }
}

[[noreturn]] void give_up(std::string_view what, const Answer& answer) {
    constexpr std::size_t longest = 1000;
    throw SchemaRefused(fmt::format("the schema registry does not let the bridge {}: {} {:?}", what, answer.status,
                                    answer.text.substr(0, longest)));
}

}  // namespace

RegistryPlace take_registry_place(std::string url, Settings& settings) {
    const auto take = [&](const std::string& name) {
        const auto found = settings.extract("schema.registry." + name);
        return found ? found.mapped() : "";
    };
    while (url.ends_with('/')) url.pop_back();
    return {std::move(url), take("basic.auth.user.info"), take("ssl.ca.location")};
}

std::optional<Framed> unframe(std::string_view bytes) {
    if (bytes.size() < frame_bytes || bytes[0] != '\0') return std::nullopt;
    return Framed{boost::endian::big_to_native(word_at<std::uint32_t>(&bytes[1])), bytes.substr(frame_bytes)};
}

std::string frame_for(std::uint32_t schema_id) {
    std::string frame(frame_bytes, '\0');
    boost::endian::native_to_big_inplace(schema_id);
    std::memcpy(&frame[1], &schema_id, sizeof schema_id);
    return frame;
}

std::optional<std::string> fetch_schema(const RegistryPlace& place, std::uint32_t id, const PatientClient& client) {
    if (id > INT32_MAX) return std::nullopt;
    const Answer answer = ask(place, fmt::format("/schemas/ids/{}", id), "", client);
    json::object members = answer.members();
    if (members["error_code"] == no_such_schema) return std::nullopt;
    if (!members["schema"].is_string()) give_up(fmt::format("read schema {}", id), answer);
    if (!members["schemaType"].is_null() && members["schemaType"] != "AVRO") return std::nullopt;
    if (members["references"].is_array() && !members["references"].get_array().empty())
        throw std::runtime_error(fmt::format("schema {} refers to other subjects, which the bridge cannot follow", id));
    return std::string(members["schema"].get_string());
}

std::uint32_t register_schema(const RegistryPlace& place, const std::string& subject, const std::string& schema,
                              const PatientClient& client) {
    const std::string path = "/subjects/" + rest::percent_encode(subject);
    const std::string body = json::serialize(json::object{{"schema", schema}});
    // Looking it up takes only the right to read, and many companies register schemas by other means.
    Answer answer = ask(place, path, body, client);
    if (answer.status == 404) answer = ask(place, path + "/versions", body, client);
    json::object members = answer.members();
    if (!members["id"].is_int64()) give_up(fmt::format("register {} under {}", schema, subject), answer);
    return members["id"].to_number<std::uint32_t>();
}

void check_registry(const RegistryPlace& place, const PatientClient& client) {
    std::ignore = fetch_schema(place, INT32_MAX, client);
}

}  // namespace tandem::kafka::avro
