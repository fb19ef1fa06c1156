package workload

// GeneratorLimit names the resource for which the generator sent its operations late.
type GeneratorLimit string

const (
	limitedByCPU         GeneratorLimit = "cpu"
	limitedByConnections GeneratorLimit = "connections"

	// maxGeneratorDelayMS is half of the lowest latency limit.
	maxGeneratorDelayMS = 5
)

var generatorLimitAdvice = map[GeneratorLimit]string{
	limitedByCPU:         "it lacked CPU time. Give it free cores, or divide the rate with --driver-count",
	limitedByConnections: "a pool did not grow in time, because of --max-connections, the limit of open files, or latencies far above the limits",
}

func findGeneratorLimit(schedulingDelay, sendDelay Latency) GeneratorLimit {
	switch {
	case schedulingDelay.P99MS > maxGeneratorDelayMS:
		return limitedByCPU
	case sendDelay.P99MS > maxGeneratorDelayMS:
		return limitedByConnections
	default:
		return ""
	}
}
