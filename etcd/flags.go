package main

import (
	"errors"
	"flag"
	"os"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/logutil"
	"go.etcd.io/etcd/client/pkg/v3/tlsutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/pkg/v3/flags"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// Reads the flags and the ETCD_ variables as etcdmain's configFromCmdLine does, which is private.
// Compare the two when etcd is upgraded.
func parse(args []string) (*embed.Config, error) {
	cfg, set := embed.NewConfig(), flag.NewFlagSet("etcd", flag.ExitOnError)
	cfg.AddFlags(set)
	set.StringVar(&cfg.ClusterState, "initial-cluster-state", cfg.ClusterState, "new or existing")
	logger, err := logutil.CreateDefaultZapLogger(zap.WarnLevel)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(set.Parse(args), flags.SetFlagsFromEnv(logger, "ETCD", set)); err != nil {
		return nil, err
	}
	cfg.ListenPeerUrls = flags.UniqueURLsFromFlag(set, "listen-peer-urls")
	cfg.AdvertisePeerUrls = flags.UniqueURLsFromFlag(set, "initial-advertise-peer-urls")
	cfg.ListenClientUrls = flags.UniqueURLsFromFlag(set, "listen-client-urls")
	cfg.ListenClientHttpUrls = flags.UniqueURLsFromFlag(set, "listen-client-http-urls")
	cfg.AdvertiseClientUrls = flags.UniqueURLsFromFlag(set, "advertise-client-urls")
	cfg.ListenMetricsUrls = flags.UniqueURLsFromFlag(set, "listen-metrics-urls")
	cfg.ClientTLSInfo.AllowedHostnames = flags.StringsFromFlag(set, "client-cert-allowed-hostname")
	cfg.PeerTLSInfo.AllowedCNs = flags.StringsFromFlag(set, "peer-cert-allowed-cn")
	cfg.PeerTLSInfo.AllowedHostnames = flags.StringsFromFlag(set, "peer-cert-allowed-hostname")
	cfg.CipherSuites = flags.StringsFromFlag(set, "cipher-suites")
	cfg.MaxConcurrentStreams = flags.Uint32FromFlag(set, "max-concurrent-streams")
	cfg.LogOutputs = flags.UniqueStringsFromFlag(set, "log-outputs")
	if cfg.WarningUnaryRequestDuration == 0 {
		cfg.WarningUnaryRequestDuration = embed.DefaultWarningUnaryRequestDuration
	}
	set.Visit(func(it *flag.Flag) { cfg.FlagsExplicitlySet[it.Name] = true })
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	if len(cfg.ListenPeerUrls) != 1 || len(cfg.ListenClientUrls) != 1 || !cfg.PeerTLSInfo.SkipClientSANVerify {
		return nil, errors.New("these are not a supervisor's flags; unset MESHGATE_SUPERVISED")
	}
	if slices.Contains(cfg.LogOutputs, embed.JournalLogOutput) {
		copyErrorsToStandardError(cfg)
	}
	return cfg, nil
}

// The supervisor learns from there that the disk is full, and etcd refuses any other output beside the journal.
func copyErrorsToStandardError(cfg *embed.Config) {
	copies := zapcore.NewCore(zapcore.NewJSONEncoder(logutil.DefaultZapLoggerConfig.EncoderConfig), zapcore.Lock(os.Stderr), zap.ErrorLevel)
	both := zap.WrapCore(func(journal zapcore.Core) zapcore.Core { return zapcore.NewTee(journal, copies) })
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(cfg.GetLogger().WithOptions(both))
}

// etcd does this to its own copy of the settings, as it opens a port. It does not start if one is wrong.
func limitTLS(cfg *embed.Config, info transport.TLSInfo) *transport.TLSInfo {
	info.MinVersion, _ = tlsutil.GetTLSVersion(cfg.TlsMinVersion)
	info.MaxVersion, _ = tlsutil.GetTLSVersion(cfg.TlsMaxVersion)
	info.CipherSuites, _ = tlsutil.GetCipherSuites(cfg.CipherSuites)
	return &info
}
