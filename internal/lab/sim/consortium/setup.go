package consortium

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// setupPollInterval separates the reads of an agent's status during the setup.
const setupPollInterval = 4 * RetryInterval

// setUpStudios returns once every agent has ended its one-time training and uploaded its deposits.
func (c *Consortium) setUpStudios(ctx, networkCtx context.Context) error {
	if err := c.reserveWorkerPorts(); err != nil {
		return err
	}
	styles := c.config.Scenario.ListNamedStyles()
	for i, name := range assignStudioNames(c.config.Scenario.Studios) {
		studio := c.newStudio(i, name)
		studio.Styles = styles[studio.Target]
		c.Studios = append(c.Studios, studio)
	}
	err := c.applyToStudios(ctx, maxConcurrentEnrollments, c.enrollStudio)
	if err == nil {
		err = c.trainStudios(ctx, networkCtx)
	}
	if err == nil {
		err = c.applyToStudios(ctx, len(c.Studios), func(ctx context.Context, studio *Studio) error {
			if err := studio.shareStyles(ctx); err != nil || c.config.IsCold || c.config.SyntheticDeltaBytes > 0 {
				return err
			}
			return studio.waitForStatus(ctx, func(status *apiv1.AgentStatus) bool {
				return status.GetIsReady() && hasAllDeposits(status, len(c.Studios)-1)
			})
		})
	}
	if err != nil || c.Manifest != nil || len(c.Studios) == 0 {
		return err
	}
	return c.selectDefaultModel(ctx, c.Studios[len(c.Studios)-1].ListStatuses()[0].GetModels())
}

func (c *Consortium) applyToStudios(ctx context.Context, concurrency int, action func(context.Context, *Studio) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, studio := range c.Studios {
		group.Go(func() error {
			if err := action(ctx, studio); err != nil {
				return fmt.Errorf("%s: %w", studio.Target, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// trainStudios starts the agents. Of the studios that share an entry of the training cache, one fills it before the others start.
func (c *Consortium) trainStudios(ctx, networkCtx context.Context) error {
	var fillsByDirectory sync.Map
	return c.applyToStudios(ctx, len(c.Studios), func(ctx context.Context, studio *Studio) error {
		trainStudio := func() error {
			if err := c.startAgent(networkCtx, studio); err != nil {
				return err
			}
			return studio.waitForStatus(ctx, func(status *apiv1.AgentStatus) bool {
				return status.GetIsReady() || status.GetIsConnected() && studio.isDepositStageWaiting()
			})
		}
		if c.config.TrainingCacheDirectory == "" {
			return trainStudio()
		}
		key, err := computeCacheKey(c.describeData(studio))
		if err != nil {
			return err
		}
		studio.cacheDirectory = filepath.Join(c.config.TrainingCacheDirectory, key)
		trainFromCache := sync.OnceValue(func() error {
			if err := studio.loadCachedTraining(); err != nil {
				return err
			}
			return trainStudio()
		})
		fill, _ := fillsByDirectory.LoadOrStore(key, sync.OnceValue(func() error {
			if err := trainFromCache(); err != nil {
				return err
			}
			return studio.storeCachedTraining()
		}))
		if err := fill.(func() error)(); err != nil {
			return err
		}
		return trainFromCache()
	})
}

// hasAllDeposits reports whether each of partnerCount studios can use each shared style without the agent.
func hasAllDeposits(status *apiv1.AgentStatus, partnerCount int) bool {
	if model, isBuiltIn := gan.GetConfig(status.GetModels()[0]); !isBuiltIn || !model.HasDeposits {
		return true
	}
	for _, style := range status.GetStyles() {
		isDeposited := slices.ContainsFunc(status.GetDeposits(), func(deposit *apiv1.StyleDeposit) bool {
			return deposit.GetStyle() == style.GetName() && deposit.GetIsCurrent() && int(deposit.GetKeyCount()) >= partnerCount
		})
		if style.GetSharing().GetIsSharedWithAll() && style.GetRevision() != 0 && !isDeposited {
			return false
		}
	}
	return true
}

// waitForStatus fails if the agent reports a problem first.
func (s *Studio) waitForStatus(ctx context.Context, isExpected func(*apiv1.AgentStatus) bool) error {
	var status *apiv1.AgentStatus
	err := clock.RetryUntilSuccess(ctx, setupPollInterval, func() (err error) {
		if status, err = s.RefreshStatus(ctx); err == nil && status.GetProblem() == "" && !isExpected(status) {
			return errors.New("the agent is not ready")
		}
		return err
	})
	if err == nil && status.GetProblem() != "" {
		return errors.New(status.GetProblem())
	}
	return err
}

// getSetupFile returns the agent's --setup-file.
func (s *Studio) getSetupFile() string { return s.Home + ".setup" }

func (s *Studio) isDepositStageWaiting() bool {
	info, err := os.Stat(s.getSetupFile())
	return err == nil && info.Size() > 0
}

// EndSetup gives the agents their slowdown. With Config.IsCold, they also start to train their deposits.
func (c *Consortium) EndSetup() (err error) {
	for _, studio := range c.Studios {
		err = errors.Join(err, os.Remove(studio.getSetupFile()))
	}
	return err
}
