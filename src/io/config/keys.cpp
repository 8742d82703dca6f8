#include "io/config/keys.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>
#include <bit>
#include <memory>
#include <stdexcept>

#include "base/hash.hpp"

namespace tandem {
namespace {

template <auto free_function>
struct Free {
    void operator()(auto* object) const { free_function(object); }
};
using Key = std::unique_ptr<EVP_PKEY, Free<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Free<X509_free>>;
using Memory = std::unique_ptr<BIO, Free<BIO_free>>;

// A clock set wrongly must not keep a box out, and no cluster should stop one day because its keys grew old.
constexpr const char* valid_from = "20000101000000Z";
constexpr const char* valid_until = "99991231235959Z";

void require(bool succeeded, const char* problem = "OpenSSL could not make the keys") {
    if (succeeded) return;
    ERR_clear_error();
    throw std::runtime_error(problem);
}

template <std::size_t count>
std::array<unsigned char, count> random_bytes() {
    std::array<unsigned char, count> bytes{};
    require(RAND_bytes(bytes.data(), count) == 1);
    return bytes;
}

Memory reading(const std::string& pem) {
    return Memory(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

Certificate read_certificate(const std::string& pem, const char* problem) {
    Certificate certificate(PEM_read_bio_X509(reading(pem).get(), nullptr, nullptr, nullptr));
    require(certificate != nullptr, problem);
    return certificate;
}

Key read_key(const std::string& pem, const char* problem) {
    Key key(PEM_read_bio_PrivateKey(reading(pem).get(), nullptr, nullptr, nullptr));
    require(key != nullptr, problem);
    return key;
}

template <typename Write>
std::string written_by(Write write) {
    const Memory memory(BIO_new(BIO_s_mem()));
    require(write(memory.get()) == 1);
    char* text = nullptr;
    const long size = BIO_get_mem_data(memory.get(), &text);
    return {text, static_cast<std::size_t>(size)};
}

std::string to_pem(X509* certificate) {
    return written_by([&](BIO* out) { return PEM_write_bio_X509(out, certificate); });
}

std::string to_pem(EVP_PKEY* key) {
    return written_by(
        [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

// A new key and its certificate, not yet signed. Without an issuer it vouches for itself.
class CertificateDraft {
public:
    CertificateDraft(const std::string& name, X509* issuer)
        : key_(EVP_EC_gen("P-256")),
          certificate_(X509_new()),
          issuer_(issuer != nullptr ? issuer : certificate_.get()) {
        require(key_ && certificate_);
        X509* certificate = certificate_.get();
        const auto serial = std::bit_cast<std::uint64_t>(random_bytes<sizeof(std::uint64_t)>());
        require(X509_set_version(certificate, X509_VERSION_3) == 1);
        require(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1);
        require(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), valid_from) == 1);
        require(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), valid_until) == 1);
        add_to_subject(NID_commonName, name);
        require(X509_set_issuer_name(certificate, X509_get_subject_name(issuer_)) == 1);
        require(X509_set_pubkey(certificate, key_.get()) == 1);
        extend(NID_subject_key_identifier, "hash");
    }

    void add_to_subject(int kind, const std::string& value) {
        X509_NAME* subject = X509_get_subject_name(certificate_.get());
        const auto* text = reinterpret_cast<const unsigned char*>(value.c_str());
        require(X509_NAME_add_entry_by_NID(subject, kind, MBSTRING_UTF8, text, -1, -1, 0) == 1);
    }

    void extend(int kind, const std::string& value) {
        X509V3_CTX context{};
        X509V3_set_ctx(&context, issuer_, certificate_.get(), nullptr, nullptr, 0);
        const std::unique_ptr<X509_EXTENSION, Free<X509_EXTENSION_free>> extension(
            X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
        require(extension && X509_add_ext(certificate_.get(), extension.get(), -1) == 1);
    }

    std::string signed_by(EVP_PKEY* signer) {
        require(X509_sign(certificate_.get(), signer, EVP_sha256()) > 0);
        return to_pem(certificate_.get());
    }

    [[nodiscard]] EVP_PKEY* key() const { return key_.get(); }

private:
    Key key_;
    Certificate certificate_;
    X509* issuer_;
};

std::string alternative_names(const BoxAddress& box, std::vector<std::string> hosts) {
    hosts.insert(hosts.begin(), box.address);
    if (is_loopback(box.address)) hosts.insert(hosts.end(), {"127.0.0.1", "::1", "localhost"});
    std::string names = "DNS:" + box.name;
    for (const std::string& host : hosts) {
        check_host(host);
        names += fmt::format(",{}:{}", is_ip_address(host) ? "IP" : "DNS", host);
    }
    return names;
}

}  // namespace

Authority make_authority() {
    CertificateDraft draft(fmt::format("Tandem cluster {:02x}", fmt::join(random_bytes<4>(), "")), nullptr);
    draft.extend(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
    draft.extend(NID_key_usage, "critical,keyCertSign");
    return {draft.signed_by(draft.key()), to_pem(draft.key())};
}

Authority parse_authority(const std::string& pem) {
    const Certificate certificate = read_certificate(pem, "the authority's certificate is damaged");
    return {to_pem(certificate.get()), to_pem(read_key(pem, "the authority's key is damaged").get())};
}

Keys issue_keys(const Authority& authority, const BoxAddress& box, BoxId number,
                const std::vector<std::string>& more_names) {
    check_boxes({box});
    const Certificate issuer = read_certificate(authority.certificate, "the authority's certificate is damaged");
    const Key signer = read_key(authority.private_key, "the authority's key is damaged");
    require(X509_check_private_key(issuer.get(), signer.get()) == 1, "the authority's key belongs to another cluster");
    CertificateDraft draft(box.name, issuer.get());
    draft.add_to_subject(NID_serialNumber, std::to_string(number));
    draft.extend(NID_basic_constraints, "critical,CA:FALSE");
    draft.extend(NID_key_usage, "critical,digitalSignature");
    draft.extend(NID_ext_key_usage, "serverAuth,clientAuth");
    draft.extend(NID_authority_key_identifier, "keyid");
    draft.extend(NID_subject_alt_name, alternative_names(box, more_names));
    return {authority.certificate, draft.signed_by(signer.get()), to_pem(draft.key())};
}

void check_keys(const Keys& keys, const BoxAddress& box) {
    read_certificate(keys.ca, "'ca' is not a certificate in PEM");
    const Certificate own = read_certificate(keys.certificate, "'certificate' is not a certificate in PEM");
    const Key key = read_key(keys.private_key, "'private_key' is not a key in PEM");
    require(is_signed_by(keys.certificate, keys.ca), "'certificate' was not signed by 'ca'");
    require(X509_check_private_key(own.get(), key.get()) == 1, "'private_key' does not belong to 'certificate'");
    const auto names = [&](const std::string& host) { return X509_check_host(own.get(), host.c_str(), 0, 0, nullptr); };
    require(
        names(box.name) == 1 && (X509_check_ip_asc(own.get(), box.address.c_str(), 0) == 1 || names(box.address) == 1),
        "'certificate' was made for another name or address; `tandem box add` makes keys for a new box");
}

bool is_signed_by(const std::string& certificate, const std::string& authorities) {
    const Certificate own = read_certificate(certificate, "a certificate is damaged");
    const Memory rest = reading(authorities);
    bool is_signed = false;
    while (const Certificate authority{PEM_read_bio_X509(rest.get(), nullptr, nullptr, nullptr)}) {
        is_signed = is_signed || X509_verify(own.get(), X509_get0_pubkey(authority.get())) == 1;
    }
    ERR_clear_error();  // The end of the text counts as one.
    return is_signed;
}

std::string without_authorities(const std::string& authorities, const std::string& unwanted) {
    const Memory rest = reading(authorities);
    std::string kept;
    while (const Certificate authority{PEM_read_bio_X509(rest.get(), nullptr, nullptr, nullptr)}) {
        if (const std::string pem = to_pem(authority.get()); !is_signed_by(pem, unwanted)) kept += pem;
    }
    ERR_clear_error();
    return kept;
}

std::string hash_of_keys(const Keys& keys) {
    return fmt::format("{:016x}", hash64(keys.ca + keys.certificate));
}

std::string hash_of_trust(const Keys& keys) {
    const Certificate own = read_certificate(keys.certificate, "a certificate is damaged");
    const std::uint64_t signer = X509_issuer_name_hash(own.get());
    return fmt::format("{:016x}", hash64(without_authorities(keys.ca, ""), signer));
}

std::string make_token() {
    return fmt::format("{:02x}", fmt::join(random_bytes<32>(), ""));
}

}  // namespace tandem
