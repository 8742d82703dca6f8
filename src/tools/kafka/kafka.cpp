#include "tools/kafka/kafka.hpp"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>
#include <thread>

#include "io/config/text_file.hpp"

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

using ErrorText = std::array<char, 512>;

// One file of settings serves both a reader and a writer, and each would warn of those that are for the other.
void log_from_library(const rd_kafka_t* /*handle*/, int /*level*/, const char* kind, const char* text) {
    if (std::string_view(kind) != "CONFWARN") log("Kafka: {}", text);
}

// A broker that restarts can fail a login too, so one failure is no reason to give up.
constexpr Duration time_to_log_in = 15s;
std::atomic<Instant> latest_failed_login;

// The library has logged it already.
void note_error(rd_kafka_t* /*handle*/, int code, const char* /*text*/, void* /*owner*/) {
    if (code == RD_KAFKA_RESP_ERR__AUTHENTICATION) latest_failed_login = steady_now();
}

std::string setting_in(const Config& config, const std::string& name) {
    std::array<char, 512> value{};
    std::size_t size = value.size();
    rd_kafka_conf_get(config.get(), name.c_str(), value.data(), &size);
    return value.data();
}

void apply_settings(const Config& config, const Settings& settings) {
    for (const auto& [name, value] : settings) {
        ErrorText error{};
        const rd_kafka_conf_res_t result =
            rd_kafka_conf_set(config.get(), name.c_str(), value.c_str(), error.data(), error.size());
        if (result == RD_KAFKA_CONF_UNKNOWN)
            throw std::runtime_error(fmt::format("librdkafka has no setting {}", name));
        if (result != RD_KAFKA_CONF_OK) throw std::runtime_error(fmt::format("the setting {}: {}", name, error.data()));
    }
}

}  // namespace

Settings read_settings(const std::string& brokers, const std::filesystem::path& file) {
    Settings settings;
    std::istringstream lines(file.empty() ? "" : read_text_file(file));
    std::size_t number = 0;
    for (std::string line; std::getline(lines, line);) {
        ++number;
        boost::trim(line);
        if (line.empty() || line.starts_with('#')) continue;
        const std::size_t equals = line.find('=');
        if (equals == std::string::npos)
            throw std::runtime_error(fmt::format("line {} of {} is not NAME=VALUE", number, file.string()));
        settings[boost::trim_copy(line.substr(0, equals))] = boost::trim_copy(line.substr(equals + 1));
    }
    settings["bootstrap.servers"] = brokers;
    return settings;
}

Config make_config(const Settings& usual, const Settings& given, const Settings& required) {
    Config config(rd_kafka_conf_new());
    rd_kafka_conf_set_log_cb(config.get(), log_from_library);
    rd_kafka_conf_set_error_cb(config.get(), note_error);
    apply_settings(config, {{"socket.nagle.disable", "true"}});
    apply_settings(config, usual);
    apply_settings(config, required);
    Settings before;  // As librdkafka spells them. It has several names for some, and several words for a value.
    for (const auto& [name, value] : required) before[name] = setting_in(config, name);
    apply_settings(config, given);
    for (const auto& [name, value] : required) {
        if (setting_in(config, name) != before[name])
            throw std::runtime_error(fmt::format("the setting {} must be {}, or records could be lost", name, value));
    }
    return config;
}

Handle make_handle(rd_kafka_type_t type, Config config) {
    ErrorText error{};
    Handle handle(rd_kafka_new(type, config.get(), error.data(), error.size()));
    if (!handle) throw std::runtime_error(fmt::format("librdkafka cannot start: {}", error.data()));
    std::ignore = config.release();  // The handle has it now.
    return handle;
}

Handle make_lone_reader(Settings usual, Settings given) {
    usual["fetch.wait.max.ms"] = "10";
    given["enable.auto.commit"] = given["auto.commit.enable"] = "false";
    given["enable.partition.eof"] = "true";
    given["auto.offset.reset"] = "error";
    return make_handle(RD_KAFKA_CONSUMER, make_config(usual, given, {}));
}

Topic make_topic(const Handle& handle, const std::string& name) {
    Topic topic(rd_kafka_topic_new(handle.get(), name.c_str(), nullptr));
    if (!topic) throw std::runtime_error(fmt::format("{:?} cannot be the name of a topic", name));
    return topic;
}

std::string_view key_of(const rd_kafka_message_t& record) {
    return {static_cast<const char*>(record.key), record.key_len};
}

std::string_view value_of(const rd_kafka_message_t& record) {
    return {static_cast<const char*>(record.payload), record.len};
}

bool KafkaError::is_about_size() const {
    return code == RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE || code == RD_KAFKA_RESP_ERR_RECORD_LIST_TOO_LARGE;
}

bool KafkaError::is_fenced() const {
    return code == RD_KAFKA_RESP_ERR__FENCED || code == RD_KAFKA_RESP_ERR_PRODUCER_FENCED ||
           code == RD_KAFKA_RESP_ERR_INVALID_PRODUCER_EPOCH;
}

bool KafkaError::lasts() const {
    switch (code) {
        case RD_KAFKA_RESP_ERR__BAD_MSG:
        case RD_KAFKA_RESP_ERR__BAD_COMPRESSION:
        case RD_KAFKA_RESP_ERR__NOT_IMPLEMENTED:
        case RD_KAFKA_RESP_ERR_INVALID_RECORD:
        case RD_KAFKA_RESP_ERR_INVALID_TIMESTAMP:
        case RD_KAFKA_RESP_ERR_POLICY_VIOLATION:
        case RD_KAFKA_RESP_ERR__AUTHENTICATION:
        case RD_KAFKA_RESP_ERR_SASL_AUTHENTICATION_FAILED:
        case RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED:
        case RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED:
        case RD_KAFKA_RESP_ERR_CLUSTER_AUTHORIZATION_FAILED:
        case RD_KAFKA_RESP_ERR_TRANSACTIONAL_ID_AUTHORIZATION_FAILED:
        case RD_KAFKA_RESP_ERR_INVALID_TRANSACTION_TIMEOUT:
        case RD_KAFKA_RESP_ERR_OFFSET_METADATA_TOO_LARGE:
        case RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE:
        case RD_KAFKA_RESP_ERR_UNSUPPORTED_VERSION:
        case RD_KAFKA_RESP_ERR_UNSUPPORTED_FOR_MESSAGE_FORMAT:
        case RD_KAFKA_RESP_ERR_UNSUPPORTED_COMPRESSION_TYPE:
        case RD_KAFKA_RESP_ERR_TOPIC_EXCEPTION:
        case RD_KAFKA_RESP_ERR_INVALID_GROUP_ID:
        case RD_KAFKA_RESP_ERR_INVALID_SESSION_TIMEOUT:
        case RD_KAFKA_RESP_ERR_INCONSISTENT_GROUP_PROTOCOL:
        case RD_KAFKA_RESP_ERR_FENCED_INSTANCE_ID:
            return true;
        default:
            return is_about_size();
    }
}

void start_again_after_passing_errors(const std::function<void()>& work) {
    while (!is_interrupted()) {
        try {
            work();
        } catch (const KafkaError& error) {
            if (error.lasts()) throw;
            log("Starting again, since the bridge {}", error.what());
            std::this_thread::sleep_for(500ms);
        }
    }
}

void ask_until_answered(const Handle& handle, std::string_view what, const PatientClient& client,
                        const std::function<rd_kafka_resp_err_t()>& ask) {
    const Instant began = steady_now();
    rd_kafka_resp_err_t logged{};
    for (rd_kafka_resp_err_t code{}; (code = ask()) != RD_KAFKA_RESP_ERR_NO_ERROR; client.pause(100ms)) {
        rd_kafka_poll(handle.get(), 0);
        if (latest_failed_login.load() > began + time_to_log_in) code = RD_KAFKA_RESP_ERR__AUTHENTICATION;
        const KafkaError error(code, fmt::format("cannot {}: {}", what, rd_kafka_err2str(code)));
        if (error.lasts()) throw KafkaError(error);
        if (steady_now() - began > 3s && std::exchange(logged, code) != code)
            log("Waiting for Kafka, since the bridge {}", error.what());
    }
}

Writer::Writer(const Settings& given, const std::string& topic, const std::string& transactional_id)
    : topic_name_(topic) {
    // The partitioner is that of Kafka's own clients, so that a key lands where they would put it.
    // Only the broker knows how large a record may be.
    Settings usual{{"partitioner", "murmur2_random"},
                   {"linger.ms", "5"},
                   {"compression.codec", "lz4"},
                   {"message.max.bytes", "1000000000"}};
    Settings required{
        {"enable.idempotence", "true"}, {"request.required.acks", "all"}, {"delivery.report.only.error", "false"}};
    if (transactional_id.empty()) {
        required.insert({{"enable.gapless.guarantee", "true"}, {"message.timeout.ms", "0"}});
    } else {
        required["transactional.id"] = transactional_id;
        // A dead writer's open transaction holds up the topic's readers for so long, unless another starts.
        usual["transaction.timeout.ms"] = std::to_string(usual_transaction_timeout.count());
    }
    Config config = make_config(usual, given, required);
    rd_kafka_conf_set_opaque(config.get(), this);
    rd_kafka_conf_set_dr_msg_cb(config.get(), on_delivery);
    handle_ = make_handle(RD_KAFKA_PRODUCER, std::move(config));
    topic_ = make_topic(handle_, topic);
}

bool Writer::write(std::string_view key, std::string_view value, std::span<const Header> headers,
                   const rd_kafka_message_t* original, std::int32_t partition) {
    if (failure_) return false;
    rd_kafka_headers_t* all = nullptr;
    const bool has_own = original != nullptr && rd_kafka_message_headers(original, &all) == RD_KAFKA_RESP_ERR_NO_ERROR;
    all = has_own ? rd_kafka_headers_copy(all) : rd_kafka_headers_new(headers.size());
    for (const auto& [name, text] : headers)
        rd_kafka_header_add(all, name, -1, text.data(), static_cast<ssize_t>(text.size()));

    std::array<rd_kafka_vu_t, 7> parts{};
    // librdkafka copies the key and the value. NOLINTBEGIN(cppcoreguidelines-pro-type-const-cast)
    parts[0] = {RD_KAFKA_VTYPE_KEY, {.mem = {const_cast<char*>(key.data()), key.size()}}};
    parts[1] = {RD_KAFKA_VTYPE_VALUE, {.mem = {const_cast<char*>(value.data()), value.size()}}};
    // NOLINTEND(cppcoreguidelines-pro-type-const-cast)
    parts[2] = {RD_KAFKA_VTYPE_MSGFLAGS, {.i = RD_KAFKA_MSG_F_COPY}};
    parts[3] = {RD_KAFKA_VTYPE_RKT, {.rkt = topic_.get()}};
    parts[4] = {RD_KAFKA_VTYPE_HEADERS, {.headers = all}};
    parts[5] = {RD_KAFKA_VTYPE_OPAQUE, {.ptr = &is_confirmed_.emplace_back(false)}};
    parts[6] = {RD_KAFKA_VTYPE_PARTITION, {.i32 = partition}};
    const Error error(rd_kafka_produceva(handle_.get(), parts.data(), parts.size()));
    unanswered_ += error == nullptr ? 1 : 0;
    if (error == nullptr) return true;

    const rd_kafka_resp_err_t code = rd_kafka_error_code(error.get());
    rd_kafka_headers_destroy(all);
    is_confirmed_.pop_back();
    if (code != RD_KAFKA_RESP_ERR__QUEUE_FULL) fail(key, code);
    return false;
}

void Writer::poll(int wait_ms) {
    rd_kafka_poll(handle_.get(), wait_ms);
    for (; !is_confirmed_.empty() && is_confirmed_.front(); is_confirmed_.pop_front()) ++confirmed_;
}

void Writer::on_delivery(rd_kafka_t* /*handle*/, const rd_kafka_message_t* record, void* writer) {
    Writer& self = *static_cast<Writer*>(writer);
    --self.unanswered_;
    *static_cast<bool*>(record->_private) = record->err == RD_KAFKA_RESP_ERR_NO_ERROR;
    if (record->err != RD_KAFKA_RESP_ERR_NO_ERROR) self.fail(key_of(*record), record->err);
}

void Writer::fail(std::string_view key, rd_kafka_resp_err_t error) {
    // These only follow from another record's failure, which may be reported after them.
    const auto is_echo = [](rd_kafka_resp_err_t code) {
        return code == RD_KAFKA_RESP_ERR__FATAL || code == RD_KAFKA_RESP_ERR__PURGE_QUEUE ||
               code == RD_KAFKA_RESP_ERR__STATE;
    };
    if (failure_ && (failure_->lasts() || is_echo(error))) return;
    std::array<char, 512> cause{};
    const rd_kafka_resp_err_t fatal = rd_kafka_fatal_error(handle_.get(), cause.data(), cause.size());
    if (is_echo(error) && fatal != RD_KAFKA_RESP_ERR_NO_ERROR) error = fatal;
    failure_.emplace(error, fmt::format("cannot write a record with the key {:?} to {}: {}", key.substr(0, 300),
                                        topic_name_, rd_kafka_err2str(error)));
}

}  // namespace tandem::kafka
