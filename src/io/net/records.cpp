#include "io/net/records.hpp"

#include <fmt/core.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/check.hpp"

namespace tandem::net {
namespace {

constexpr std::size_t header_bytes = 5;
constexpr std::size_t longest_content = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t longest_sealed = longest_content + 1 + TrafficKey::tag_bytes;
constexpr ByteView header_start{"\x17\x03\x03"};  // Every encrypted record passes for application data of TLS 1.2.
constexpr ByteView key_update{"\x18\0\0\x01\0", 5};
constexpr ByteView key_update_with_request{"\x18\0\0\x01\x01", 5};

unsigned char* as_octets(char* bytes) {
    return reinterpret_cast<unsigned char*>(bytes);
}

const unsigned char* as_octets(const char* bytes) {
    return reinterpret_cast<const unsigned char*>(bytes);
}

// HKDF-Expand-Label with no context. No output is longer than a hash, so one HMAC gives it.
void expand_label(const TrafficSecret& secret, std::string_view label, std::span<unsigned char> out) {
    const std::string name = fmt::format("tls13 {}", label);
    const std::string info = std::string{'\0', static_cast<char>(out.size()), static_cast<char>(name.size())} + name +
                             std::string{'\0', '\1'};
    TrafficSecret block{};
    TANDEM_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), as_octets(info.data()), info.size(), block.data(),
                      nullptr) != nullptr);
    std::copy_n(block.begin(), out.size(), out.begin());
    OPENSSL_cleanse(block.data(), block.size());
}

std::size_t length_of_record(ByteView header) {
    return header_bytes + (std::size_t{as_octets(header.data())[3]} << 8U) + as_octets(header.data())[4];
}

// This is quicker than EVP_CIPHER_CTX_ctrl, which builds the same.
std::array<OSSL_PARAM, 2> tag_at(char* tag) {
    return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, TrafficKey::tag_bytes), OSSL_PARAM_END}};
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret, Use use) : secret_(secret) {
    TANDEM_CHECK(cipher_ != nullptr && EVP_CipherInit_ex2(cipher_.get(), EVP_aes_128_gcm(), nullptr, nullptr,
                                                          use == Use::seal ? 1 : 0, nullptr) == 1);
    derive();
}

TrafficKey::~TrafficKey() {
    OPENSSL_cleanse(secret_.data(), secret_.size());
}

void TrafficKey::derive() {
    std::array<unsigned char, 16> key{};
    expand_label(secret_, "key", key);
    expand_label(secret_, "iv", iv_);
    TANDEM_CHECK(EVP_CipherInit_ex2(cipher_.get(), nullptr, key.data(), nullptr, -1, nullptr) == 1);
    OPENSSL_cleanse(key.data(), key.size());
    records_ = 0;
}

void TrafficKey::update() {
    expand_label(secret_, "traffic upd", secret_);
    derive();
}

void TrafficKey::begin_record(ByteView header) {
    auto nonce = iv_;
    const std::uint64_t number = records_++;
    for (std::size_t byte = 0; byte < sizeof number; ++byte)
        nonce[nonce.size() - 1 - byte] ^= static_cast<unsigned char>(number >> (8 * byte));
    int length = 0;
    TANDEM_CHECK(EVP_CipherInit_ex2(cipher_.get(), nullptr, nullptr, nonce.data(), -1, nullptr) == 1 &&
                 EVP_CipherUpdate(cipher_.get(), nullptr, &length, as_octets(header.data()), header_bytes) == 1);
}

void TrafficKey::seal(ByteView header, std::span<char> text) {
    begin_record(header);
    unsigned char* const bytes = as_octets(text.data());
    int length = 0;
    TANDEM_CHECK(EVP_EncryptUpdate(cipher_.get(), bytes, &length, bytes, static_cast<int>(text.size())) == 1 &&
                 EVP_EncryptFinal_ex(cipher_.get(), bytes + length, &length) == 1 &&
                 EVP_CIPHER_CTX_get_params(cipher_.get(), tag_at(text.data() + text.size()).data()) == 1);
}

bool TrafficKey::open(ByteView header, ByteView sealed, char* text) {
    begin_record(header);
    const std::size_t size = sealed.size() - tag_bytes;
    std::array<char, tag_bytes> tag{};
    sealed.copy(tag.data(), tag.size(), size);
    int length = 0;
    return EVP_DecryptUpdate(cipher_.get(), as_octets(text), &length, as_octets(sealed.data()),
                             static_cast<int>(size)) == 1 &&
           EVP_CIPHER_CTX_set_params(cipher_.get(), tag_at(tag.data()).data()) == 1 &&
           EVP_DecryptFinal_ex(cipher_.get(), as_octets(text) + length, &length) == 1;
}

void RecordWriter::write(ByteView head, ByteView rest, Buffer& out) {
    out.reserve(rest.size() + rest.size() / 256 + 64);  // Growing record by record would touch four times as much.
    do {
        if (key_.records() >= records_per_key) update_key(out);
        const ByteView piece = rest.substr(0, longest_content - head.size());
        put_record(SSL3_RT_APPLICATION_DATA, std::exchange(head, {}), piece, out);
        rest.remove_prefix(piece.size());
    } while (!rest.empty());
}

void RecordWriter::update_key(Buffer& out) {
    put_record(SSL3_RT_HANDSHAKE, key_update, {}, out);
    key_.update();
}

void RecordWriter::put_record(char type, ByteView head, ByteView rest, Buffer& out) {
    const std::size_t text_bytes = head.size() + rest.size() + 1;
    const std::size_t sealed_bytes = text_bytes + TrafficKey::tag_bytes;
    char* const record = out.reserve(header_bytes + sealed_bytes);
    char* at = record + header_start.copy(record, header_start.size());
    *at++ = static_cast<char>(sealed_bytes >> 8U);
    *at++ = static_cast<char>(sealed_bytes);
    at += head.copy(at, head.size());
    at += rest.copy(at, rest.size());
    *at = type;
    key_.seal({record, header_bytes}, {record + header_bytes, text_bytes});
    out.grow(header_bytes + sealed_bytes);
}

bool RecordReader::read(ByteView stream, Buffer& plain) {
    plain.reserve(cut_.size() + stream.size());
    // First the rest of its header, and then the rest of the record.
    while (!cut_.empty() && !stream.empty() && failure_.empty()) {
        const std::size_t wanted = cut_.size() < header_bytes ? header_bytes : length_of_record(cut_.view());
        const ByteView more = stream.substr(0, wanted - cut_.size());
        cut_.append(more);
        stream.remove_prefix(more.size());
        if (read_whole_records(cut_.view(), plain) != 0) cut_ = Buffer();
    }
    stream.remove_prefix(read_whole_records(stream, plain));
    if (!failure_.empty()) return false;
    cut_.append(stream);
    return true;
}

std::size_t RecordReader::read_whole_records(ByteView stream, Buffer& plain) {
    std::size_t used = 0;
    while (failure_.empty() && stream.size() - used >= header_bytes) {
        const ByteView rest = stream.substr(used);
        const std::size_t length = length_of_record(rest);
        const std::size_t sealed_bytes = length - header_bytes;
        if (!rest.starts_with(header_start) || sealed_bytes <= TrafficKey::tag_bytes || sealed_bytes > longest_sealed)
            failure_ = "TLS: malformed record";
        if (!failure_.empty() || rest.size() < length) break;
        open(rest.substr(0, length), plain);
        used += length;
    }
    return used;
}

void RecordReader::open(ByteView record, Buffer& plain) {
    const ByteView sealed = record.substr(header_bytes);
    char* const text = plain.reserve(sealed.size() - TrafficKey::tag_bytes);
    if (!key_.open(record.substr(0, header_bytes), sealed, text)) {
        ERR_clear_error();
        failure_ = "TLS: decryption failed or bad record mac";
        return;
    }
    // The content, its type, and any number of zeros.
    const ByteView padded(text, sealed.size() - TrafficKey::tag_bytes);
    const std::size_t size = padded.find_last_not_of('\0');
    const char type = size == ByteView::npos ? '\0' : padded[size];
    if (type == SSL3_RT_APPLICATION_DATA) return plain.grow(size);
    if (type == SSL3_RT_HANDSHAKE) return take_handshake_message(padded.substr(0, size));
    if (type == SSL3_RT_ALERT && size == 2) {
        const char* const reason =
            ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + as_octets(text)[1]));
        failure_ = fmt::format("TLS: {}", reason == nullptr ? "closed" : reason);
    } else {
        failure_ = "TLS: unexpected record";
    }
}

// No box sends tickets, or asks for a certificate again.
void RecordReader::take_handshake_message(ByteView message) {
    if (message != key_update && message != key_update_with_request) {
        failure_ = "TLS: unexpected message";
        return;
    }
    is_update_requested_ = is_update_requested_ || message == key_update_with_request;
    key_.update();
}

}  // namespace tandem::net
